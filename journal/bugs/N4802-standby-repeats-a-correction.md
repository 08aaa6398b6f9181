# N4802: a standby computes a whole correction again if its copy is slow

Status: open

- **Found by** the [300 s storm on separate machines](../correction-on-separate-machines.md).
- **Symptom.** One standby of `beam_health` became current 9 s after the subscribers. Their output was not delayed, but the work competes with other corrections.
- **Cause.** `ReplayRole.hasAdvanced` sees no progress while a copy of the peer's state takes over 4 s, and the standby then replays for itself.
- **Not tried.** Counting the messages of `ReplicaDownload` as progress.
- **Test.** None is expected to fail.
