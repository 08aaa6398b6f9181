# N444: The state can be `stable` while a source is silent and nodes crash

Status: fixed

- **Found by** the soak, in 2 of 2,000 seeds: 7500895 and 7501552.
- **Symptom.** 3.1 s after a source became unreachable, a query with a `max_delay` of 3 s was still `stable`.
- **Cause.** A subscriber timed out only from the origin of its newest output. In 7500895 the query starts during the silence, so there was no origin.
- **Fix.** Without an origin, the state is `correcting` from `max_delay` after the connection, once the wall clock is that far past the stable frontier.
  The second condition keeps a query `stable` before its start. Stopped output now also counts while the report of a stall is pending.
- **Cost.** A subscription that gets only old output for over `max_delay` is `correcting`. So is one whose start has passed on the wall clock, but not yet at its sources.
- **Test.** `WrongStatusSimulationTest.stateIsNotStableWhileASourceIsSilent`, seed 7500895. The fix changes none of its frames.
- **Not shown.** Seed 7501552 already passed before the fix. Two more seeds were reported among the 5,000 from 9430000, without their numbers.
  The machine was saturated, so only the first 464 of those ran with the fix. None had a false `stable`.
