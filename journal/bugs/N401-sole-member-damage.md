# N401: damage in the newest chunk of a sole member stalls queries without a reason

Status: fixed

**Found** as a tester's lead, and reproduced in simulation by a developer; both are models. A query that read the damaged entry retried for good. After a restart, the
partition waited for `FORCE RECOVERY`, and the status blamed the source.

**Cause.** Only sealed chunks were salvaged in a running node, and a sole member did not reopen its copy, since nobody could repair it. No status reported an unrepaired copy.

**Fix.** A sole member seals the damaged chunk with the index from its memory. The damaged entry then becomes a gap, which readers get as an error, and later rows continue.
Nodes report their unrepaired copies, and `status QUERY` names them with the statement that ends the wait.

**Limits.** The query continues after the gap, so its status has no blocker for it; readers and the log name it. A resend does not repair the entry, and gets `trimmed`,
since its rows cannot be compared.

**Test.** `DamagedSoleMemberTest`.
