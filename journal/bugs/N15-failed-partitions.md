# N15: Replacing a query with two failed partitions left a gap

Status: fixed

- **Found by** the dataflow tester, a model: readers stopped after 22 of 80 rows.
- **Cause.** The boundary was the frontier of the first failed fragment in the catalog. Another one could not reach it.
- **Fix.** The boundary is the end of the last stage's output if all its replicas have stopped with a final frontier, and otherwise the earliest
  end among the failed fragments. That minimum alone is not enough, since the first recorded failure stops the other partitions before they record theirs.
- **Test.** `StoppedRecordTest.replacementContinuesAtThePartitionThatFailsFirst`.
