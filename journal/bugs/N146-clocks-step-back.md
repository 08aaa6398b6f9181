# N146: timely rows were refused after the clocks of all members stepped back

Status: fixed

- **Found by** `HealthyClusterTest.wallClockStepChangesNothing`, when another fix changed its schedule.
- **Symptom.** A segment at the present was refused as an hour ahead of the clock.
- **Cause.** The limit followed the members' wall clocks alone.
- **Fix.** The limit also counts on, by the monotonic clock, from the latest time that a member's clock and an admitted segment have both reached. The members'
  clocks alone would not do: one step forward would then disable the limit.
- **Cost.** A new primary knows no such time. If a source and a member were both ahead, the limit stays ahead until the primary changes.
- **Test.** That test, unchanged.
