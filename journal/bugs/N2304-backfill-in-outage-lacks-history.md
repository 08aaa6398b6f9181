# N2304: a staged query that starts during an outage lacks its history until healing

Status: fixed

- **Found by** the history tester, a model.
- **Symptom.** After `CREATE OR REPLACE` with one silent source, a temporal join gave NULL for a version that all stable lanes had read.
- **Cause.** The head started its tree when the backfill became late, so the root was the backfill's start, and the lanes skipped to the live input. Nothing replaced a tree with a stable root.
- **Fix.** A head starts another tree when its stable lane is blocked over 15 s beyond the root of one that has skipped input. The last stage changes to it once it has caught up. Deciding at the last stage would also have replaced trees that have their history.
- **Cost.** Two trees run until then.
- **Test.** `TentativeHistoryTest.stagedBackfillInAnOutageHasItsHistoryOnceItHasReachedThatOutage`.
