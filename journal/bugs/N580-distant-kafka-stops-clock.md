# N580: `--max-lag` never applied to a distant Kafka

Status: fixed

The clients tester, a model, found it. At a round trip of 250 ms, none of 1,047 rows had output.

**Cause.** Over 1 s between two complete probes counted as an outage. Since [N429](N429-clock-passes-unreplicated-records.md), a healthy probe and its commit take five round trips.

**Fix.** An outage needs a request that has failed, or over 1 s between two single requests.
The remaining delay was [N665](N665-distant-kafka-delays-output.md).

**Limit.** The request for the offsets takes two round trips and has a timeout of 1 s, as in cc10a336.

**Test.** `OutageTrackerTest.roundTripsThatAddUpToTheTimeoutAreNoOutage`.
