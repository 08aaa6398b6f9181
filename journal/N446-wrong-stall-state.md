# N446: The state `stalled` can be false or missing during faults

Status: open

- **Found by** the soak, in 9 of 2,000 seeds.
- **Symptom.** In 7 seeds, such as 7500131, the state is `stalled` although a site is reachable. In 7501304 and 7501556 it is not, although none is.
- **Cause.** Not traced.
- **Fix.** Not attempted.
- **Test.** `WrongStatusSimulationTest`, expected to fail, runs `australis soak 7500131 1`.
