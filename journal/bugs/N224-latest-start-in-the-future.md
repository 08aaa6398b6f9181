# N224: `latest` is in the future if the lookback exceeds the retained input

Status: documented

- **Found by** the simulation: `soak 7320404 1 --chains`.
- **Symptom.** With a `retention` of 5 s, a query with a 60 s frame that was created at 97 s started at 150 s.
- **Cause.** `InputTimes.resolveStart` moves the start to the trim limit plus the lookback, so that the first frames are complete.
- **No fix gives exact rows.** Two runs that differ only in a trimmed row have the same stored input, but different results for every frame that contains that row. The start is the first
  time at which no frame can. Starting at once would give stable rows over incomplete frames, and a refusal would exclude the query for good. Tentative rows until the start would need an undo without stable rows.
- **Checker.** The soak counts a start of exactly a past trim limit plus the lookback as `late start`, which still fails the seed. Any other future `latest` remains `safety`, and the record is checked from the start.
- **Test.** `LatestStartTest`, which is expected to fail.

**Closed.** The manual states it as the meaning of `start`. The soak accepts exactly that start. Its test now asserts the documented behaviour.
