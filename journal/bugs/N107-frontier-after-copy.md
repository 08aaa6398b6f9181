# N107: A replica that had copied a peer had no final frontier

Status: fixed

- **Found by** a review of the code, by a model. If such a replica failed before its first live output, a replacement began at a fence and left a gap.
- **Cause.** A copy was taken as the sign of a lost disk.
- **Fix.** `FirstRunTracker` tells a new replica from an erased one, so a copy changes nothing.
- **Test.** `StoppedRecordTest.replicaThatHasCopiedAPeerKnowsTheEndOfItsRecord`.
