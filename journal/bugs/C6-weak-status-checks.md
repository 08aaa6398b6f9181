# C6: The checks of the status and the correction accepted broken promises

Status: fixed

**Found by** the review of the checks, a model.

| What passed | Check now |
|---|---|
| `stalled` at any time | `Status`: not while a site has been reachable for `max_delay`. This found [N440](N440-stall-outlasts-its-cause.md). |
| `stable` with old output, unless input was cut off | `Status`: not while the output is over `max_delay` + 1 s behind. |
| `tentative` where `stalled` was due, after any link had healed | `Stall`: only a recovery in the subscriber's part of the network can end a stall, and only within 5 s and the bound. |
| Any fault restarted the correction bound | `Isolation` counts only faults of the parts that the query needs. |
| Tentative output between faults | `Correction` sees events between its samples. The history checker requires `stable` from each correction bound until the next fault. |
| `NOT_FOUND` after `CREATE QUERY` | `Status` accepts it only within 4 s of a fault, when no leader may confirm the read. |

**Tests.** `InvariantTest`, and `HistoryReportTest.tentativeStateAfterTheCorrectionIsFound`.
