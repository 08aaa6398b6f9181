# N444: The state can be `stable` while a source is silent and nodes crash

Status: open

- **Found by** the soak, in 2 of 2,000 seeds: 7500895 and 7501552.
- **Symptom.** 3.1 s after a source became unreachable, a query with a `max_delay` of 3 s is still `stable`.
- **Cause.** Not traced. In 7500895 the query starts during the silence, and `QuerySubscription.updateStall` detects stopped output only after output with an origin.
- **Fix.** Not attempted.
- **Test.** `WrongStatusSimulationTest`, expected to fail, runs `australis soak 7500895 1`.
