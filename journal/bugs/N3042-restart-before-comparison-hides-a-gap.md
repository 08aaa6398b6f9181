# N3042: A restart before the first comparison hid a gap

Status: fixed, except for the needless gap under "Costs"

- **Found by** a tester of the agent's fixes, a model, on real processes.
- **Symptom.** A truncated followed file begins with a late row, and its agent gets SIGTERM before it has compared that row. The span of the 40 truncated rows was committed as empty, without a hole or an error, in 4 of 4 runs. 322e186d has it too.
- **Cause.** The first row, late or not, bounded the unread rows, so the gap seemed to end before the boundary. Only the refusal of that row stopped the agent. The cursor also made a comparison that had only begun count as a proof.
- **Fix.** After a break, a row before its stream's boundary bounds nothing, unless the same run has the cluster compare it. Otherwise the gap counts from the first later row. A spooled segment that only repeats a span no longer shows that its input has extended the stream.
- **Costs.** A rewritten file that does repeat the record leaves a gap if its agent ends after reading the last repeated row, and before sending a new span.
- **Remains.** Without a break, the next run does not complete the comparison either: [N3161](N3161-interrupted-comparison.md).
- **Tests.** `RotationTest.aLateFirstRowAfterATruncationIsNoProofForTheNextRun` and `anUnfinishedComparisonAfterATruncationIsNoProofForTheNextRun`.
