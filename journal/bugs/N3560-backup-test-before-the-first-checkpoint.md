# N3560: a test of `backup` did not wait for the record's first checkpoint

Status: fixed, in the test

- **Found by** CI, once: `BackupAttemptTest.queryThatHasLostItsStateDoesNotReplaceItsBackup` with two stages.
- **Symptom.** The second backup was refused, as it must be, but its message named the logs of the first stage instead of the record.
- **Cause.** Each replica saves its first checkpoint at a random time within 10 s. The test waited for trimmed input, which needs only the first stage's checkpoints. If the last stage had none yet, the first backup had the rows in the first stage's logs. The product was right.
- **Fix.** The test waits for a checkpoint of every stage. It also waits until no replica is in the transient state of trimmed input, in which the refusal has another message. Its assertion is unchanged.
- **Check.** With the first checkpoints forced to 2 s and 10 s, the former test fails as in CI, and the new one passes.
