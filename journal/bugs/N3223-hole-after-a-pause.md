# N3223: A rotated file that began in the span of a `PAUSE` left a needless hole

Status: fixed

Found by a tester of the agent's fixes, a model, on real processes. It was a regression of [N3042](N3042-restart-before-comparison-hides-a-gap.md), and in no release.

**Cause.** Every row before the stream's boundary counted as possibly late, although the pause had set that boundary, and no input.

**Fix.** A row of an abandoned span counts so only if it precedes the boundary that the file had reached ([N3221](N3221-late-first-row-of-another-stream.md)).

**Costs.** None.

**Tests.** `RotationTest.aFileThatBeginsInTheSpanOfAPauseLeavesNoHoleAfterIt`.
