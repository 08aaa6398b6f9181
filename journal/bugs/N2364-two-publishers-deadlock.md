# N2364: Two publishers of one topic deadlocked in their repairs

Status: open if the transactions overlapped, and the coordinator no longer knows that the one in the state topic committed

- **Found by** a tester of the fix of [N424](N424-hanging-kafka-transaction.md), a model. One lacked its marker in the output, and the other in the shared state topic.
- **Cause.** Each learned its outcome from a `read_committed` read, which waited behind the other's hanging transaction.
- **Fix.** Before `initTransactions`, the coordinator still knows that the last transaction committed. If that is the hanging one, its state is copied before that call and without a read of the output, so neither a kill nor an error loses the outcome. A read of the state that stands still for 90 s is now reported, with the partition and offset.
- **Second fix.** A publisher reads the state topic only up to its last stable offset, unless one of its own records follows that. So the one whose output hangs repairs it, which frees the other's read.
- **Not covered.** Each has a record behind the other's hanging transaction, and the transaction in the state topic aborted or a later producer has initialized its id. Two such publishers wait, and say so, until an operator aborts one transaction. Kafka's consumer hides a marker's type beyond the last stable offset. A fetch without that library would show it, so a fix is possible, at the price of a second client with TLS and SASL.
- **Before Kafka 4.0,** epochs do not identify the commit. It is identified by being open before and after the coordinator reports it as complete. `PublishTimeoutTest` ran once with `transaction.version=1`, on a broker of 4.x.
- **Rejected.** Copying the state as undecided would free the state topic. Two publishers that each hang in one output partition and need the other's would still wait.
- **Test.** `PublishTimeoutTest.aRepairNeedsNeitherTheRunThatCommittedNorAReadableOutput` and `.twoPublishersRepairCommitsThatTheCoordinatorHasForgotten`.
  `.twoPublishersRepairOverlappingCommitsThatTheCoordinatorHasForgotten` is expected to fail.

**Independent check.** A tester, a model, found that what remains is no impossibility. Before `initTransactions`, the coordinator also knows an abort; see [N2982](N2982-aborted-copy-blocks-repair.md).
