# N2620: A drop's gap whose input had expired was reported as damage

Status: fixed

Found by a soak of the life cycle (seed 204), in the fix of [U9](U9-gap-after-drop.md). Readers were told that every copy was damaged. With a replica down they would have waited instead.

**Cause.** The record's end moved to the boundary once the input had arrived, also if the repair could not cover the start of the gap.

**Fix.** The end moves only if the whole gap can be computed. Otherwise the gap stays the drop's, with its message, and the voters stop polling for it.

**Test.** `StatementInOutageTest.gapWhoseInputHasExpiredIsNotReportedAsDamage`.
