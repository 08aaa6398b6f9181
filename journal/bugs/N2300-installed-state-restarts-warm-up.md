# N2300: each installed state restarts the read of a long open window

Status: fixed

- **Found by** the history tester, a model.
- **Symptom.** A restarted replica of an hourly `COUNT(*)` needed 15 s to read its open window. It installed its peer's state every 12 s and began again, until the window ended. When the peer then died, the hour's row was first tentative with a seventh of its count.
- **Cause.** A state has only the stage, so installing one discarded the scans. The frontier stands still during their warm-up, which made the replica stand by for its current peer.
- **Fix.** A replica does not stand by while its whole backlog is in the open windows of its scans, since a copy would save nothing. If it installs a state for another reason, or takes that of confirmed output, each scan keeps what it has read.
- **Remaining.** A replica that copies its peer at its first start has the peer's frontier before it has read its open windows, so `nodes check` can count it as current for one poll.
- **Cost.** None.
- **Tests.** `OpenWindowRestartTest` and `LaneDriverTest.scanKeepsItsOpenWindowWhenALaterStateIsInstalled`.
