# The reproductions of earlier bugs, run again

118 scripts reproduce one bug each on real processes. They ran twice, four at a time on five cores of a saturated machine, so times mean little.

| Commit | Scripts | Pass | Show a bug | Did not reach their check |
|---|---|---|---|---|
| e9823c6d | Unchanged, but for `has_all_rows` and a retry with `stream_version` in the history scripts | 105 | 3 | 10 |
| deec6e9d | With the changes below | 113 | 1 | 4 |

The four scripts of N800, N808, N814 and N815 passed unchanged in both runs, and that of N800 also with `--erase-peers` on deec6e9d. The other variants of scripts did not run.

## Each failure

None is a loss or a wrong answer.

| Script | Kind | Cause | Then |
|---|---|---|---|
| `correction_delays_live_alerts` | Known issue N101 | 2 and 13 alerts were late, at 3.2 and 4.0 s against 3 s. In the first run, a reader that parses nothing had 0.4 s. | Fails. Not run on idle cores. |
| `guards_hold` | Intended | A `read` token may run `SHOW`. | Passes with `CREATE TABLE` instead. |
| `listen_restart_late_row` | Intended | TCP needs `--allow-unauthenticated`, and a restart leaves a gap. | Passes with that and `--from boundary`. |
| `restore_declares_span_empty` | Intended | A new pipe leaves a gap, and a restored cluster is held. | Passes with `--from boundary` and `nodes release`. |
| `resume_leaves_end_of_hole`, `restore_subscriber_reads_other_query` | Intended | The hold | Pass with `nodes release`. |
| `stale_node_serves_purged_query` | Intended | The purged name is refused while a node is cut off, which is the fix of N246. | No trigger is left. |
| `resume_skips_expired_version` | Intended | A jump of event time expires rows only after one retention of real time. | Passes with a retention of 20 s: both readers get the error. |
| `replacement_rewrites_stable_rows` | Intended | The replacement is refused without a `boundary` or a `start` (N830). | No trigger is left. |
| `kafka_restart_leaves_hole` | Outdated | A backlog no longer waits 3 s, so the script sees no hole at which to kill the agent. | `KafkaInputTest.aRestartFillsAHoleWithoutRows` has the case. |
| `stale_history_answer_deletes_history` | Outdated, not traced | It never sees the fourth node copy the history, in three runs. | See below. |
| `retention_trims_before_connected_subscriber` | Its timeout | The subscriber was still reading after 200 s. | All 3,000,000 rows arrive with 500 s. |
| `dropped_query_reports_failed_metric` | The machine | A port was taken. | Passes unchanged. |

Each intended change has its line in the changelog.

## Tests for the scripts that do not reach their check

`plant_bugs.py` reverts the fix, and requires that the test fails with it and passes without it.

| Script | Planted bug | Test |
|---|---|---|
| `resume_skips_expired_version` (N23) | `resume-skips-expired-version` | `RecordCursorTest.spanOfAnExpiredVersionIsAnError` |
| `replacement_rewrites_stable_rows` (K11) | `replacement-at-recomputed-frontier` | `StoppedRecordTest.replacementAfterLostDisksAndAnEarlierFailureKeepsTheDeliveredRows` |
| `stale_history_answer_deletes_history` (N6) | `outdated-history-answer` | `LifecycleSimulationTest`, seed 12. `HistoryLossTest.outdatedAnswerDoesNotCompleteTheHistory` is the directed one. |

A first plant for K11, which ended the record at the frontier of the stored failure, escaped. K11 took the replicas' recomputed frontier as final, and the second plant does that.

## Other checks

| Check | Result |
|---|---|
| `AgentFaultTest`, seeds 41000 to 41199, on 251b4709 | All 200 account for every row. None was repeated. They now also truncate unread files. |
| `BackupSimulationTest` with the fix of N800 reverted | Seed 9 finds it. |
| `ReleasedDataTest`, on 9e9190d8 | The data of all three releases opens whole. |
| A 60 s storm on 36 nodes, seed 23292, on 35facf9e | Passes the gate. 601 rows were late, and 872 tentative ones inexact. |
| Lines in `connectors.ingest` | 5,993. Deleted duplicates took it from 6,004 to 5,994. The fix of N427 then added about as much as it moved to `connectors.input`, the 92 lines that read inotify. |

The [agent](agent-continuity.md) and the [restore](restore-check.md) had independent testers before the last changes for N427 and N860.

## The run at 5215d498

All 212 scripts ran once, four at a time on a saturated machine. 197 passed unchanged. None of the others shows a loss or a wrong answer.

| Scripts | Cause | Then |
|---|---|---|
| `correction_delays_live_alerts`, `known_n816_burst` | The known issues N101 and N816 | Fail. |
| `drop_after_replacement_never_ends`, `replacement_blocks_record_reads` | A replaced query needs `catalog_version` (U16). | Pass with it. |
| `listen_restart_late_row`, `restore_declares_span_empty`, `resume_leaves_end_of_hole`, `restore_subscriber_reads_other_query`, `stale_node_serves_purged_query`, `replacement_rewrites_stable_rows`, `resume_skips_expired_version` | The intended changes above | Their adapted copies pass. |
| `slow_ingest_member_reports_stable` | Its setup timed out under the load. | Passes unchanged. |
| `retention_trims_before_connected_subscriber` | Its timeout, as above | Not run again. |
| `kafka_restart_leaves_hole`, `stale_history_answer_deletes_history` | They no longer reach their trigger. | The tests above cover them. |
