# N368: A continuation released input that the failed version's record still needed

Status: fixed

- **Found by** a model that read the code. It was reproduced in simulation only: an earlier stage of a replaced version failed in a backlog older than the retention,
  while the record's node was down. After `CREATE OR REPLACE QUERY` the record had a permanent gap before the failure.
- **Cause.** The [continuation](N253-failed-replaced-version.md) began at the failed stage's frontier, and ended the version, although no replica of the last stage had reached that time.
- **Fix.** The statement is refused until a replica that answers is durable up to that time. It waits 3 s for that sync; without the wait, a statement just after the failure was refused. A `start` accepts the gap, as it does for trimmed input.
- **Test.** `ContinuationInputTest`.
