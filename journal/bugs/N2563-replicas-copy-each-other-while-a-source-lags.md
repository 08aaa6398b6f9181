# N2563: while a source steadily lags, one replica only copies the other

Status: fixed

- **Found by** the history tester, a model, from reading. A directed simulation reproduced it.
- **Symptom.** With a lag of over 3 s, replay jobs computed all output, and one replica installed its peer's state, so digests checked little. It also skipped the root of each new tree.
- **Cause.** `StableReplay.isBehind` compared the lane with the fastest source.
- **Fix.** While the commits have advanced at about the speed of time for 6 s, it compares the lane with them.
- **Rejected.** Always comparing with the commits would end the jobs and the standby of a correction whenever it has caught up with the upload of the backlog.
- **Test.** `LongLookbackTest.replicasComputeTheirOwnOutputWhileASourceLags`.
