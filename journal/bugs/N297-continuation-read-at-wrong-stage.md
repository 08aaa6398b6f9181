# N297: the span of a failed version was fetched from the wrong stage

Status: fixed

**Found by** `soak --lifecycle`. After a replacement, subscribers waited forever at the point where an earlier version had failed.

**Cause.** Since [N253](N253-failed-replaced-version.md), a repair can have another plan than its version. The replicas still asked it for the
stage with their own index, which was missing or an intermediate one.

**Fix.** They ask for the repair's last stage.

**Test.** `ContinuationStagesTest`.
