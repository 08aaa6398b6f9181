# N424: `publish` waited forever behind a hanging transaction

Status: open

A model saw 1 of about 60 publishers hang in `StateTopic.loadState`. It was reproduced with 30 transactional producers and one broker of Kafka 4.4.0 that was paused for 65 s and then killed.

**Cause.** A fault of the broker. Its transaction log had `PrepareCommit` from before the pause and `CompleteCommit` from after the restart, but neither partition had a marker. The
transaction stayed open in both, and no consumer could read past it.

**Fix.** While the state cannot be read, `HangingTransactions` looks for an open transaction of an earlier epoch. If no partition has its marker, it aborts it everywhere. Records and
state vanish together, so they are published once, whatever the coordinator had decided.

**Still open.** If only some partitions lack the marker, the outcome must equal that of the others. The coordinator has forgotten it, and Kafka's clients can write only an abort marker. Before transaction
version 2, the epochs do not tell whether a marker exists. `publish` then fails and names the offset, where it hung.

**A marker that only the output topic lacks** was not detected, and the next commit there made aborted records visible. That was reproduced by
removing an abort marker. Aborting every such transaction would lose committed records, and the epochs give the outcome only for the last one. The state
now holds the offsets of its output, which costs one more round trip per transaction. A committed one is left for the next commit in its partition; if
that transaction aborts instead, the abort marker covers both. `aTransactionThatLacksOnlyTheMarkerOfItsOutputKeepsItsOutcome` tests both outcomes.

**Tests.** `PublishTimeoutTest.aTransactionWhoseMarkersKafkaHasLostIsAborted`, and `aTransactionThatLacksOnlyTheMarkerOfItsStateIsCommitted`, which is expected to fail.
