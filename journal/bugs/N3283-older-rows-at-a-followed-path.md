# N3283: Older rows of another stream at a followed path fall into a gap

Status: open

- **Found by** the Kafka tester, a model, on real processes. A followed file has stream 1 up to second 100. While the agent is stopped, a file with stream 2 from second 0 to 120 replaces it. 100 of its 120 rows fall into a gap, which is reported, and stay in a side file. With `--on-gap abandon`, the record never gets them.
- **Cause.** It is a regression from the fix of [N3221](N3221-late-first-row-of-another-stream.md), where the gap had 2 rows before. `Continuity.mayBeLate` applies the former file's boundary to all streams.
- **Why that fix stays.** Without it, a late first row hides unread rows, which are then lost without a gap. Both files begin with a row of another stream before the former boundary.
- **Workaround.** `--from`.
- **Test.** `ContinuityTest.anOlderRowOfAnotherStreamEndsTheGap` is expected to fail. A fix must keep `RotationTest.aLateFirstRowOfAnotherStreamAfterATruncationIsNoProof`.
