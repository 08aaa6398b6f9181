# N3283: Older rows of another stream at a followed path fall into a gap

Status: an accepted cost of the fix of N3221

- **Found by** a tester of the agent's fixes, a model, on real processes.
- **Symptom.** A followed file had stream 1 up to second 100. While no agent ran, a file with stream 2 from second 0 replaced it. The agent reported a gap up to second 99, and kept those rows in a file.
- **Cause.** After a break, a row before the former file's boundary may be late, so it proves nothing about the rows before it, whatever its stream.
- **Why it stays.** Taking it as a proof loses the unread rows of a truncated file silently. `--from` declares the start; the changelog has that step.
- **Test.** `ContinuityTest.anOlderRowOfAnotherStreamEndsTheGap` is expected to fail. A fix must keep `RotationTest.aLateFirstRowOfAnotherStreamAfterATruncationIsNoProof`.
