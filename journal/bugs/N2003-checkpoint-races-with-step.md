# N2003: a checkpoint races with a step, and a top-N loses its window

Status: fixed

- **Found by** the code reviewer, a model, and reproduced by the runtime tester, a model.
- **Symptom.** At 1 to 2% of the checkpoints, a top-N over a `UNION ALL` lost its open window: 412 stable rows instead of 21,039. The peer copied that state, so the digests agreed.
- **Cause.** A fork shares its operators until its first use, but `writeCheckpoint` did not count as one. `writeState` compacts a top-N, builds the partitions of `OrderedOverOperator` and aggregates the rows of `DeferredAggregateOperator`, while the lane's next step copied the same operators on another thread.
- **Fix.** `writeCheckpoint` acquires its operators like any other use. That covers every operator, and the copy for a peer, which has the same path. Making three methods read-only would have left the rule to each later operator.
- **Cost.** The mutable state is copied once per checkpoint, as before, but now by whichever thread is first. If both begin at once, there is a second copy until they end.
- **Test.** `CheckpointIsolationTest` compares every field that a pipeline can reach before and after a checkpoint of its fork, for every kind of operator. That also shows that `Operator.fork` modifies nothing. 6 of its 23 cases fail without the fix.
