# N250: A dead node with the record of a query that an earlier release dropped was never drained

Status: fixed

- **Found by** the operator tester, a model: `nodes drain` timed out.
- **Cause.** The catalog had no end of that record, so no replica could prove that its copy was complete.
- **Fix.** The voters store the end as soon as all replicas answer. A node that has not run since the upgrade still needs `nodes remove --force`, or a start with an
  empty disk: it may have the longest copy.
- **Test.** `EvictionProofTest.lostReplicaOfAQueryThatAnEarlierReleaseDroppedIsEvicted`.
