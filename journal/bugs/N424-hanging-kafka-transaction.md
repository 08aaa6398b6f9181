# N424: `publish` waited forever behind a hanging transaction

Status: fixed; a tester then found [N2364](N2364-two-publishers-deadlock.md) and [N2365](N2365-restart-forgets-ranges.md)

A model saw 1 of about 60 publishers hang in `StateTopic.loadState`. It was reproduced with 30 transactional producers and one broker of Kafka 4.4.0 that was paused for 65 s and then killed.

**Cause.** A fault of the broker. Its transaction log had `PrepareCommit` from before the pause and `CompleteCommit` from after the restart, but neither partition had a marker. The
transaction stayed open in both, and no consumer could read past it.

**First fixes.** A transaction that had no marker at all was aborted. One whose marker only an output partition lacked was aborted or left for the next commit, by the offsets in the state.
That left three cases, since Kafka's clients can write only an abort marker: the state alone lacks the marker (`publish` failed); the next transaction aborts, and its marker covers the
committed one (records were lost, or repeated if it was the state's); and Kafka before 4.0, whose epochs do not show a marker.

**Fix.**

- No transaction begins until the previous one has its markers. So a partition has at most one hanging transaction, and no later marker decides it.
- The state holds the exact offsets of its output (version 5). If the state hangs, it is read uncommitted, and a `read_committed` read of one of these offsets gives the outcome.
- A committed part is copied under the transactional id `ID.repair`, and only then aborted. A crash aborts only the copy. A repeated copy of the state replaces the first, and a copy of output commits with a state that names its offsets.

**Rejected.** Committing the hanging part with a new transaction of the same id: a crash in that transaction aborts both.

**Cost.** Two more round trips per transaction, and 1 s if another producer holds a transaction open in one of the partitions.

**Not covered.** A transaction that an earlier release left hanging fails with its offset. So that the repair is not recursive, a marker that the broker loses from the copy itself, or at a change of the producer id, is not
repaired: consumers or `publish` wait there until an operator aborts it.

**Tests.** In `PublishTimeoutTest`: `aTransactionWhoseMarkersKafkaHasLostIsAborted`, `aTransactionThatLacksOnlyTheMarkerOfItsStateIsCommitted`, `aTransactionThatLacksOnlyTheMarkerOfItsOutputKeepsItsOutcome`
and `anAbortDoesNotCoverTheCommittedTransactionWhoseMarkerIsLost`.
