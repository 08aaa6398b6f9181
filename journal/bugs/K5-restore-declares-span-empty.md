# K5: A source declares a span empty that a restore has lost

Status: fixed

Known from the project's journal, docs and tests. The record lacked acknowledged rows, with no error.

**Cause.** Only the source's own files tell that the span was sent. They were in a custom spool only, or a second old.

**Fix.** The boundary is stored for all runs of a machine, and before rows are sent without a spool. Runs find each other's spool
directories. Input never fills the part of a hole that it does not cover. A `--follow` agent reads its file again to fill a hole.

**Costs and limits.** Without a spool, two syncs per boundary that has rows. On a shared machine, a file of 3 million rows took 3.5
to 3.6 s in three runs, and 3.2 to 3.5 s in three later runs of the previous release. Standard input took 2.9 to 3.1 s with both.

**A machine without these files.** The cluster now [detects a restore](N138-restored-pause.md) and gives each stream a `restore_time`. If `ingest` finds no boundary
of its own, or one before the committed rows, it declares nothing empty before that time, also in later runs. Real gaps there need `PAUSE` and `RESUME`.
The storage tester, a model, found two gaps in this fix: a restored member gave a status before it had a restore time, and a stream that was created again had none.

**A partition that the backup lacks** has no member that could detect the restore. The voters now detect it in the same way (`VoterRestores`). Unless one of them reports a
current disk, the first leader commits a `RestoreEntry` before any request. A later partition of an earlier table begins with that restore time. A partition also keeps its
restore time when its streams are closed or paused, and that time includes `max_clock_skew`, which bounds lost rows that were dated ahead of the clock.
Evidence on the new partition's members was rejected: one that was added after the restore has none.

**Open, and no fix is possible.**

- A restore that leaves no evidence, as in N138. A source without files then sees the same cluster whether the span was lost or had no input.
- A stream that another machine continued after this one's stored boundary. The cluster and this machine's files are then the same as if none had. Distrusting every
  stored boundary would turn each real gap into a hole, also when all lost files are sent again.
- A table that was created after the backup. The catalog has no trace of it, so a table of that name is a new one.
- A program that sends a segment from `committed_frontier` without the lost rows. Its request has the same bytes as that of a program whose input has no rows there,
  which must be accepted.

**Tests.** `RestoredClusterTest.aRunningAgentFillsTheHoleFromItsFile`,
`RestoredClusterTest.resumeFillsTheEndOfAHoleThatARunWithAnotherSpoolHasLeft`,
`RestoredClusterTest.aMachineWithoutStoredBoundariesLeavesTheLostSpanOpen`,
`RestoredClusterTest.aPartitionThatIsCreatedAgainKeepsItsLostSpanOpenWithoutStoredBoundaries`, `RestoreTimeTest`, `RestoreEntryTest`,
`RestoredClusterTest.laterRunsOfAMachineWithoutStoredBoundariesLeaveGapsOpenUntilAPause`. Expected to fail:
`RestoredClusterTest.aProgramThatResumesAtTheCommittedFrontierLeavesTheLostSpanOpen`.

**Closed** by [requiring proof](../restored-copies.md), which replaces what this page calls open.
