# N2022: After a restart of all nodes, `SELECT` skipped a resumed stream

Status: fixed

Found by the history tester, a model. `SELECT` had 0 of 20 acknowledged rows, and said that the table was complete 21.7 s beyond them.

**Cause.** A restarted member reported the stream as paused, from a checkpoint before the `RESUME`. A `SELECT` does not wait for a paused stream.

**Fix.** A member reports a pause to a `SELECT` only if its log [has all committed entries](N2020-export-after-restart.md), has no later change of that stream, and the stream has no restore time.
Otherwise the stream counts as active, and its frontier limits the result. A checkpoint for each `RESUME` would not have covered a backup that has not learned of the commit.

**Cost.** After a reboot of all members, a paused stream limits a `SELECT` until its `PAUSE` is repeated, as it limits continuous queries.

**Test.** `LaggingRecordTest.streamIsNotReportedAsPausedByAMemberWhoseCheckpointLacksItsResumption`.
