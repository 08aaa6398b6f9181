# N392: A replaced version without output blocked the drain of a dead node

Status: fixed

- **Found by** the history tester, a model.
- **Cause.** The lookback before the record's start was never computed, and counted as damage that only the dead peer might repair.
- **Fix.** Only damage within the record counts.
- **Test.** `EmptyVersionTest.versionWithoutOutputDoesNotBlockTheDrainOfADeadNode`.
