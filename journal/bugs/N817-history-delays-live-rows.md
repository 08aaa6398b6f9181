# N817: a site's history delays live rows

Status: fixed

**Found** on two nodes of 1 GiB with 21 queries. One of five sites sends two hours of history, in segments of 50 ms, beside its live rows.
At 8c515bd9, live rows were 18 s late. [An earlier change](../bulk-commit.md) had one run with at most 2.0 s.

Two later runs, on 4 shared cores, had live rows that were up to 12.0 and 11.6 s late. Acknowledgements took at most 3.1 s, and all queries were stable within about 25 s.
It is not known which change, if any, explains the difference. No backlog transfer ran.

**Cause.** A segment was live for one second after the program submitted it, whatever its event time. So about 15,000 old segments per second were copied, offered and pushed to readers, in order with the live ones.

**Fix.** A source sends a segment as backlog at once if the primary has already taken one of the same streams that starts at least 15 s after its end (`HistoryDetector`). A head treats input that far behind as backlog too.
A nearer segment stays live, because a program's threads can reorder segments, and backlog would be absent from tentative rows throughout a split. Only admitted segments count, so a refused one with a wrong clock changes nothing.

| One run each, on 4 cores | 322e186d | With the fix |
|---|---|---|
| Largest lag of the live output, s | 4.2 | 1.4 |
| Slowest acknowledgement, s | 3.6 | 1.2 |

**Cost.** While other input is absent, tentative rows are not revised for such history. It arrives with the correction. History that one source sends while another sends the live rows of its streams is still live.

**Tests.** `JoinedBacklogTest.historyBesideLiveRowsTravelsAsBacklog`, which had been an expected failure, and `reorderedSegmentsStayLive`.
