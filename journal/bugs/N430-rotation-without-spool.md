# N430: With `--no-spool`, a rotation lost the rows that waited for a boundary

Status: fixed

Found by a model that fixed [N425](N425-rotation-as-correction.md).

**Cause.** The command failed at once, and the next one declared the span of those rows empty.

**Fix.** Without a spool, a rotation ends the input. The command fails once all rows are acknowledged.

**Cost.** A row of the new file before the old one's last row then contradicts a committed span, which is reported.

**Test.** `RotationTest.aRotationWithoutASpoolSendsTheHeldRows`.
