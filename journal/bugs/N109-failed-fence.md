# N109: a stale replica missed a stream after a failed fence

Status: fixed

**Found by** the history tester, a model. Stable output lacked 92 of 309 acknowledged rows.

**Cause.** A failed statement raised the membership version although a partition had no fence. A stream beside a sibling then got
that version, and nothing limited a replica with the older catalog.

**Fix.** That of N3: each stream has a version and a fence of its own, which limits the consumers of all earlier versions.

**Test.** `StreamMembershipTest.consumerThatMissedAReplacementStopsAtTheStartOfALaterStream`.
