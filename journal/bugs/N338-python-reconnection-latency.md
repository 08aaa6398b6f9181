# N338: Python's live rows missed `max_delay` after a reconnection in an outage

Status: fixed

The readers tester, a model, found it. At 20,000 rows/s, with a site silent for 40 s and the subscriber's node killed, live rows were up to 6.7 s late.
A fix of K12 caused it, so no release has it.

**Cause.** The next node resends the tentative history. Merging it with the held rows parsed and encoded each row several times, and live rows waited.

**Fix.** Rows are sliced by binary search, equal versions are compared as lists, and times are parsed per event. The worst latency of that case was then 1.5 s,
in one run. A reader that is slower than the resent history remains late, as in N101.

**Test.** `test_resent_history_is_not_parsed_row_by_row`.
