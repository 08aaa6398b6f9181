# N2880: `SELECT` of a new table failed at a node whose syncs hang

Status: fixed

- **Found by** the operator tester, a model.
- **Symptom.** "No reachable node has committed the rows", for a table that was created after the hang began.
- **Cause.** `StoredData` took the members from the catalog version on disk, and the statement from the one received.
- **Fix.** Both use the one received.
- **Test.** `UnwritableDiskTest.nodeWhoseSyncsHangReadsATableThatWasCreatedSince`.
