# N4300: a source that resends its newest segment first does not recover from full disks

Status: open

- **Found by** a run with real processes, whose HTTP source put each refused segment at the front of its queue.
- **Symptom.** After the silent site had returned, no further segment was committed, although the logs had been trimmed. No acknowledged row is lost.
- **Cause.** `SpaceGuard` keeps the log in time order, so it refuses the newest segment. After 30 s without progress it accepts any order again,
  but rows beyond a hole cannot be trimmed, so a backlog that exceeds the disk fills it before the oldest segment is sent.
- **Workaround.** Resend the oldest segment first, as the project's own sources do, or add nodes with room for the backlog.
- **Possible fix.** Drop the columns that no query reads from chunks that have passed the retention. That helps only if the remaining ones fit.
- **Test.** `DiskShortageTest.backlogThatIsResentNewestFirstIsStored`, which is expected to fail.
