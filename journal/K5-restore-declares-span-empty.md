# K5: A source declares a span empty that a restore has lost

Status: open

Known from the project's journal, docs and tests. The record lacked acknowledged rows, with no error.

**Cause.** Only the source's own files tell that the span was sent. They were in a custom spool only, or a second old.

**Fix.** The boundary is stored for all runs of a machine, and before rows are sent without a spool. Runs find each other's spool
directories. Input never fills the part of a hole that it does not cover. A `--follow` agent reads its file again to fill a hole.

**Costs and limits.** Without a spool, two syncs per boundary that has rows. On a shared machine, a file of 3 million rows took 3.5
to 3.6 s in three runs, and 3.2 to 3.5 s in three later runs of the previous release. Standard input took 2.9 to 3.1 s with both.

**Still open.** A source without these files sees the same cluster whether the span was lost or had no input. A fix needs the
operator to declare the restore to the cluster.

**Tests.** `RestoredClusterTest.aRunningAgentFillsTheHoleFromItsFile`,
`RestoredClusterTest.resumeFillsTheEndOfAHoleThatARunWithAnotherSpoolHasLeft`,
`RestoredClusterTest.aMachineWithoutStoredBoundariesLeavesTheLostSpanOpen`, which is expected to fail.
