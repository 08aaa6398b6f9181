# N254: A replacement with a future boundary could not be cancelled

Status: fixed

- **Found by** the history tester, a model: after a start in 30 days, every later replacement began then too.
- **Cause.** A boundary was never before the start of the latest version, although that had no output.
- **Fix.** If the fence shows that the later versions have no output, the running one ends at the fence, and they get empty spans (`ScheduledVersions`).
  The fence covers the tables of all unfinished versions. At first it covered only those of the latest, and a version that had failed or had no stream was not cancelled.
- **Cost.** While an earlier version is `finishing`, a replacement also needs the partitions of that version's tables.
- **Tests.** `VersionChainTest.replacementCancelsVersionsWithAFutureBoundary` and `ScheduledVersionTest`.
