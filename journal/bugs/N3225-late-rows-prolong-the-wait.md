# N3225: A few late rows turned a short outage of Kafka into 2 minutes without output

Status: fixed

- **Found by** the tester of the fixes of [U2](U2-backlogs-after-a-kafka-outage.md), a model, on real processes. One row per second was 5 s old, and the broker was paused for 3 s. No row was lost.
- **Cause.** Every row that was older than the lag counted as a backlog, and extended the wait.
- **Fix.** Only a row from before the end of the outage counts. Its producer also has the rows since then, so it extends the wait by the time since the outage, 1 s and the lag.
- **Costs.** Rows that are always late by L can prolong the wait to twice L, 1 s and the lag, if the wait has begun to accept them.
- **Test.** `OutageTrackerTest.rowsThatAlwaysExceedTheLagDoNotProlongTheSuspension`.
