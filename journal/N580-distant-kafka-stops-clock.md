# N580: `--max-lag` never applied to a distant Kafka

Status: fixed

The clients tester, a model, found it. At a round trip of 250 ms, none of 1,047 rows had output.

**Cause.** Over 1 s between two complete probes counted as an outage. Since [N429](N429-clock-passes-unreplicated-records.md), a healthy probe and its commit take five round trips.

**Fix.** An outage needs a request that has failed, or over 1 s between two single requests.
The interval between probes starts after the commit of the previous one.

**Failed attempt.** Without that last change, the output was 11 to 13 s behind with a lag of 5 s: the agent took one chunk per probe.

**Cost.** The probes and their commit block the reader. At 250 ms, on a loaded machine, the output was 9.9 s behind in one run, and 5.7 s with cc10a336.

**Limit.** The request for the offsets takes two round trips and has a timeout of 1 s, as in cc10a336.

**Test.** `OutageTrackerTest.roundTripsThatAddUpToTheTimeoutAreNoOutage`.
