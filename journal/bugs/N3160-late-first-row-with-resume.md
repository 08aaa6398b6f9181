# N3160: With `--resume`, a late first row after a truncation hid the gap

Status: fixed

Found by a model that read the code for [N3042](N3042-restart-before-comparison-hides-a-gap.md), and reproduced on real processes. It needs no restart.

**Cause.** That of N3042: the row bounded the unread rows, and `--resume` never compares it. Neither is a row in a hole or an abandoned span compared.

**Fix.** That of N3042.

**Costs.** With `--resume`, a rewritten file that repeats the record leaves a gap, as the manual has always said.

**Tests.** `RotationTest.aLateFirstRowAfterATruncationIsNoProofWithResume`.
