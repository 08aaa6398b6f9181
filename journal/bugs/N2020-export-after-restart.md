# N2020: After a restart of all nodes, `export` omitted delivered rows

Status: fixed

Found by the history tester, a model. With one ingest member still down, `export` exited with 0 and had 26 of 40 delivered rows.

**Cause.** The record counted as complete because its replica had reached a stream's committed frontier. A restarted member reports that of its checkpoint.

**Fix.** One rule now says when a member's report is more than a lower bound. Every member syncs an entry before it commits, so its *log* has all committed entries,
provided that its disk is current and that it has an entry of its epoch (`Member.hasAllCommittedEntries`). A status is *confirmed* once the member has committed the log that
it had at the request (`Member.confirmCommittedState`). Only confirmed frontiers prove the end of a record, and only while the catalog shows that the member is not evicted.

| Reader of a member's state | Use |
|---|---|
| `export`, `read_dataframe`, `record_reachable` | Confirmed frontiers ([N2021](N2021-export-in-split.md)) |
| One-shot `SELECT` | A lower bound, which its message names; a pause needs the log ([N2022](N2022-select-skips-resumed-stream.md)) |
| The trim limit | A lower bound only delays trimming. |
| `start = 'latest'` | Already read the log, not the committed state, and refused a restored copy. |
| `ABANDON HOLES`, `PAUSE`, `CLOSE`, fences | Already ran on the primary's log, and waited for its commit. |
| `ingest --resume` | Reads the same status. With a lower bound it sends more, and the primary compares that. |

The last three rows are from reading.

**Cost.** A status waits for one commit of each partition that has uncommitted entries, for at most 900 ms.

**Test.** `LaggingRecordTest.checkpointOfARestartedMemberDoesNotDetermineTheEndOfTheRecord`.
