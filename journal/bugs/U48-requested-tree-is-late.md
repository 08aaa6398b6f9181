# U48: the first rows after the loss of a fragment can be late

Status: fixed

- **Found by** an audit of the journal by a model, and reproduced in the simulation.
- **Symptom.** With eight scattered stages and round trips of 230 ms between all regions, the first rows after both replicas of a partition died took 3.55 s against a bound of 3 s.
- **Cause.** The loss travelled to the last stage, its request back to the head, and the tree forward again. `DelayBudget` reserves one way through the chain.
- **Fix.** The stage that has lost the producer requests the tree itself, a tenth of `max_delay` later.
- **Rejected.** Reserving the way back would shorten the deadline of every staged query, and refuse bounds that are accepted now.
- **Remaining.** If a late stage of such a chain loses its producer, the request still crosses the stages before it.
- **Cost.** If no last stage can use that tree, it runs for 1.5 s.
- **Test.** `RequestedTreeDelayTest.firstRowsMeetTheirBoundOverLongLinks`.
