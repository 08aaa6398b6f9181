# N3423: After Kafka's coordinator had lost transactions, `publish` failed at each start

Status: open only if the coordinator's log ends within a transaction

- **Found by** the connector tester, a model, with a power loss of a sole broker. The output and the state topic were complete, and `__transaction_state` lacked 65 transactions. No row was lost or repeated.
- **Cause.** Since Kafka 4.0 each transaction raises the producer's epoch, and a partition refuses one before its latest. Each start gained one epoch, and exited at the refusal.
- **Fix.** At each connection, `publish` compares the coordinator's epoch with those in its partitions, and repeats `initTransactions` for the difference. A running command reconnects instead of exiting. A successor cannot cause such a difference, since it has its epoch from the coordinator.
  The coordinator's outcome no longer counts for a hanging transaction of a later epoch.
- **Costs.** Five requests per connection, and one new producer per lost epoch. Without `Read` on the output topic, only the state topic is compared.
- **Tests.** `KafkaCommandsTest.publishContinuesAfterTheCoordinatorHasLostTransactions`. `.publishContinuesAfterTheCoordinatorHasReturnedToAnOpenTransaction` is expected to fail.

## What remains

The fixer, a model, truncated `__transaction_state` of a real broker after three successive batches, about 110 transactions before its end, while `publish` ran.

| Last state in the log | Outcome |
|---|---|
| `CompleteCommit` | It continued, with 297 of 297 rows once. |
| `PrepareCommit` | The coordinator stayed in that state, and `initTransactions` did not return. |
| `Ongoing` | The same, in `PrepareAbort`. |

The coordinator must write the markers of that old epoch before it grants another, and the partitions refuse them. So no producer can use the transactional id.
Continuing under another id was not built: the id is what makes a second command stop the first, so two could then publish at once.
