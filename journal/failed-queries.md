# Failed replicas, lost state, and continuing without a gap

## Problem

Three faults had one cause: only the replica knew that it could not go on.

- A stopped replica reported no more checkpoints, so the ingest logs were never trimmed again. `SHOW QUERIES` said `running`.
- A replacement of a failed query began at the present, so the record had a gap.
- With both replicas of the last stage erased, the new ones waited forever for input that the stage before had trimmed.

## Decision

A replica that stops writes a `FailureEntry` to the catalog, and stays stopped while it exists. All else is derived from those entries:
which checkpoints hold input, which replicas move, the state in `SHOW QUERIES`, and the blocker in `status`. `ALTER QUERY ... RESUME` deletes them.

| Question | Options | Choice |
|---|---|---|
| Who notices a failure? | A monitor polls every replica; the replica reports it. | The replica. Polling costs work in proportion to the queries, and finds nothing nearly always. |
| Does a restart retry? | Yes, as before; no. | No. A replacement must know that the old version emits nothing more. |
| Does a stage stop when the stage before it fails? | Yes, as before; it only passes the reason on. | It passes it on. Otherwise a resume races: a stage that restarts first sees the old failure and records its own. |
| How is lost state recomputed? | Reset the stages in place; start a new version with the same plan. | A new version. A reset needs an epoch in every feed and checkpoint, and versions already join two records at a boundary. |
| How long does a failed query hold input? | A time limit of its own; the table's retention. | The retention at first. It now holds its input [until an operator acts](bugs/K1-failed-query-input.md). |

State counts as lost only if *every* replica of a producer has refused the input, and every peer has said that it has no later state.
The first idea used the existing "trimmed" condition, which asks only the replicas that answer. One reachable ingest member that is still
copying its history would then have caused a gap in a record that was intact.

With an unbounded lookback and trimmed input, a recomputation could differ from rows that were delivered as stable. It is refused, and a
replacement then begins at a fence.

## The boundary of a failed query's replacement

It must not be before any row that was delivered as stable. A fence is a certain bound, but leaves the gap that the statement is meant to avoid. A durable mark
before each stable segment would put an fsync on every alert. So the boundary is the largest frontier in the failed fragment's entries, since no later stage can be beyond it.

That holds unless a replica delivered rows, lost them, and then failed *earlier* than in its first run. The first guess was that only a node's quota can do that. An
[independent check](independent-check.md) showed that a fragment's can too, since the estimate of a join's state depends on batch edges, and that a resume lost the
unsynced output without any crash. Now:

- A stop syncs the output, and a resume keeps it.
- An entry says whether its frontier is final: the replica is new, has emitted stable output for input that was sent after it started, or has kept the output of such a run.
  If one entry is not final, the statement takes a fence.

A replica with no files at all counted as new, which was [wrong after a lost disk](bugs/K11-replacement-after-lost-disks.md).

## Tests

| Test | Before the change |
|---|---|
| `QueryFailureTest.failedQueryIsShownAndReleasesItsInput` | The state was `running`. |
| `failedReplicaIsReplacedAndHoldsNoInput` | The replica stayed assigned. |
| `replacementContinuesTheRecordOfAFailedQueryWithoutAGap` | The subscriber got the old error. |
| `failedQueryResumesFromItsCheckpointWithMoreMemory` | There was no such statement. |
| `RecordLossTest`, four of five cases | The subscribers waited for the whole test. With only the first stage erased and all input retained, it already passed. |
