# N2365: After its own restart, `publish` aborted a committed transaction

Status: fixed

- **Found by** a tester of the fix of [N424](N424-hanging-kafka-transaction.md), a model: a consumer read 0 of 5 rows, with exit code 0.
- **Cause.** A new producer's first state dropped the stored offsets of the partitions that it did not write. If the broker then lost an unflushed marker there, "no offsets" meant "not committed".
- **Fix.** A producer takes over the offsets of the loaded state, and checks their markers too. A state of an earlier release has none to take over.
- **Test.** `PublishTimeoutTest.aRepairNeedsNeitherTheRunThatCommittedNorAReadableOutput`.
