# U48: the first rows after the loss of a fragment can be late

Status: open

- **Found by** an audit of the journal by a model. It is now reproduced in the simulation.
- **Symptom.** With eight scattered stages and round trips of 230 ms between all regions, the first rows after both replicas of a partition died took 3.55 s against a bound of 3 s. With 100 ms they took 2.1 s.
- **Cause.** The last stage requests a tree only after the deadline, and `DelayBudget` reserves one way through the chain.
- **Fix.** Not made. Reserving the way back would shorten the deadline of every staged query, and refuse bounds that are accepted now, for a fault that needs all replicas of a fragment.
- **Test.** `RequestedTreeDelayTest.firstRowsMeetTheirBoundOverLongLinks` is expected to fail.
