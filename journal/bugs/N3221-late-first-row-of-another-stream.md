# N3221: After a truncation, a late first row of another stream hid the gap

Status: fixed

Found by a tester of the agent's fixes, a model, on real processes. 38 unread rows were lost without a gap. 322e186d has it too.

**Cause.** The fix of [N3042](N3042-restart-before-comparison-hides-a-gap.md) compared the row only with the boundary of its own stream, which had had no row. It then bounded the unread rows of all streams.

**Fix.** The cursor after a break stores the boundary that the file had reached. No earlier row bounds anything unless it is compared.

**Costs.** Earlier releases cannot read such a cursor. If the path gets older rows of other streams, their gap lasts until a row passes that boundary, unless the command has `--from`. [N3283](N3283-reused-path-leaves-a-gap.md) has narrowed that.

**Tests.** `RotationTest.aLateFirstRowOfAnotherStreamAfterATruncationIsNoProof`.
