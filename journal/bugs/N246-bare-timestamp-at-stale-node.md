# N246: A reader without a query id gets a purged query at a cut-off node

Status: fixed

- **Found by** the developer of the fix of [N20](N20-stale-node-serves-purged-query.md), a model.
- **Symptom.** A subscription or export that gives only a name and a time reads the query that had this name when the split began.
- **No fix keeps answers in a split.** Take two runs that differ only in that the majority purges the query after the cut. The node and the reader receive the same
  messages in both, and freshness requires an answer in the run without the purge. Only the reader's own knowledge of the id tells them apart.
- **Failed attempt.** A reader without an id waited for a node that a leader had confirmed. The test passed, but no new subscriber got any row in a cut-off region (`bareTimestampReadsAQueryAtACutOffNode`).
- **Test.** `RecordCursorTest.bareTimestampReadsNoPurgedQueryAtACutOffNode`, which is expected to fail.
- **Closed.** The name cannot be used again while such a node exists; see [Name reuse](../name-reuse.md). Test: `RecordCursorTest.purgedNameIsRefusedWhileACutOffNodeServesItsRecord`.
