# N834: a partition counts as restored although its remote member kept running

Status: fixed. It was a regression from the fix of N138.

**Found** in a recorded history on three regions of two nodes. Links flapped, so the remote member of `det/r03` changed twice in 3 s. Both home members were then killed,
and restarted with empty disks. The partition got a restore time. An HTTP source without `has_all_rows` got 409 for the rest of the run, and five queries stayed tentative.
A second run of the same seed with `has_all_rows` had no violation in eight episodes.

**Cause.** A takeover needs a current witness of each set, and a copy became current only at a commit. A node that had just joined, or was evicted before it learned of its set, was none.

**Fix.** A set change records the random id of each joining process, from the probe that precedes it. That process has acknowledged nothing that it lacks, with or without a copy.
The boot memory's epochs were rejected as proof: a restored catalog lowers them.
Tracing it also showed that a log which ends with a term's first entry hid the earlier sets, although the restore time is the second entry. Such a term no longer counts.

**Test.** `NewMemberWitnessTest`.
