# N834: a partition counts as restored although its remote member kept running

Status: open. It is a regression from the fix of N138.

**Found** in a recorded history on three regions of two nodes. Links flapped, so the remote member of `det/r03` changed twice in 3 s. Both home members were then killed,
and restarted with empty disks. The partition got a restore time. An HTTP source without `has_all_rows` got 409 for the rest of the run, and five queries stayed tentative.
A second run of the same seed with `has_all_rows` had no violation in eight episodes.

**Cause.** Not traced. Probably a member that has just joined cannot yet prove that its disk is current.

**Test.** None.
