# N3566: two seeds of the soak report a wrong state

Status: open, not diagnosed

- **Found by** the soak, in 2 of 2,000 new seeds. Their records are right.
- **Symptoms.** In seed 551100890, a query is `stable` 3.1 s after one source has become unreachable. In seed 551101933, one is `correcting` 4.6 s after all input has.
- **Tests.** `WrongStatusSimulationTest.queryWithoutOneSourceIsNotStable` and `queryWithoutReachableInputDoesNotStayCorrecting` are expected to fail.
