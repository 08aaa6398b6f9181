# N132: a stale replica missed a stream that started before the last fence

Status: fixed

**Found by** the history tester, a model. Stable output lacked 94 of 240 acknowledged rows.

**Cause.** A stream beside a lagging sibling got the version of the last fence, but a start before its time. A replica with the
older catalog was stable up to that time without the stream.

**Fix.** That of N3: each stream has a version and a fence of its own, which limits the consumers of all earlier versions.

**Test.** `StreamMembershipTest.consumerThatMissedAReplacementStopsAtTheStartOfALaterStream`.
