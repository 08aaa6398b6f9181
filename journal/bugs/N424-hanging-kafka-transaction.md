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

**Copies and replaced producer ids.** At first only the current producer id was searched, so a marker that was lost from a copy, or at a change of that id, needed an operator, whose abort lost records.
Since Kafka 4.0 each commit raises the epoch, and the id changes after 32,767 of them.

- A transaction hangs if it is open before and after its coordinator has no active one. That test holds for any id.
- A copy uses the first of `ID.repair`, `ID.repair.repair` and so on that has no open transaction. The coordinator therefore still knows the outcome of a copy that hangs.
- A producer id that no coordinator knows is the publisher's if it wrote its state, or the offsets that the state names.
- The single id of the copies had also kept two publishers from copying at once. Now the later of two copies in the state topic aborts; no test reaches that race.

**Not covered.** A transaction that an earlier release left hanging fails with its offset. A transaction that had not committed, of a replaced producer id and without a hanging state, cannot be told from another program's.
It waits for an operator, whose abort is its right outcome. See also N2364.

**Tests.** In `PublishTimeoutTest`: `aTransactionWhoseMarkersKafkaHasLostIsAborted`, `aTransactionThatLacksOnlyTheMarkerOfItsStateIsCommitted`, `aTransactionThatLacksOnlyTheMarkerOfItsOutputKeepsItsOutcome`
`anAbortDoesNotCoverTheCommittedTransactionWhoseMarkerIsLost`, `aCopyWhoseMarkerIsLostIsRepairedInTurn` and `aTransactionOfAReplacedProducerIdIsRepaired`.
