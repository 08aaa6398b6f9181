# N254: A replacement with a future boundary could not be cancelled

Status: fixed

- **Found by** the history tester, a model: after a start in 30 days, every later replacement began then too.
- **Cause.** A boundary was never before the start of the latest version, although that had no output.
- **Fix.** If the fence shows that the later versions have no output, the running one ends at the fence, and they get empty spans (`ScheduledVersions`).
- **Limit.** The fence covers the tables of the latest version. If the running one reads others, the boundary stays, and the statement's reply gives it.
- **Test.** `VersionChainTest.replacementCancelsVersionsWithAFutureBoundary`.
