# U39: a node exited on a bug in the scheduler of replay jobs

Status: fixed before any release, as far as the history shows

- **Found by** a developer, a model, in a storm while replay jobs were being written. No stack trace was kept.
- **Likely cause.** All heads had just begun to open their readers together, before their first read, and `ReplayReader.isWaiting` dereferenced that read. 60bca138 added the check for null before the storms that followed, in which no node exited. N960 is a hang, and another bug.
- **Test.** Without that check, `ReplaySchedulerTest.onlyAWaitingReaderEndsTheJobOfAnother` ends its node with a `NullPointerException`.
