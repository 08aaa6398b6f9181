# N2427: An exact copy of a file that began at a rotation left a hole

Status: fixed

Found by the tester of the agent's fixes, a model, on real processes. It counted as a contradiction.

**Cause.** The copy was compared from its earliest row, but the previous file had other rows of that span.

**Fix.** A copy that begins with all bytes that were read continues after them, with the proof of a restart. A copy that differs is still compared, and can leave such a gap.

**Costs.** None. Such a copy is no longer read whole.

**Tests.** `FollowedFileTest.aLongerCopyContinuesAfterTheLinesThatWereRead`.
