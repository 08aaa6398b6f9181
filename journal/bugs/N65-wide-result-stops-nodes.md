# N65: a result of over 1,024 columns stopped each node that served it

Status: fixed

**Found** by the SQL tester, a model, with a self-join of a table of 601 columns.

**Cause.** Only the reader of a batch checked its column limit, and a subscription decoded on the node's event loop without a handler.

**Fix.** The limit protects against a client's segment, so only a table's batches have it, and their writer checks it too. A query's batches are
bounded by their bytes. A subscription that cannot decode its rows fails alone; that handler has no test of its own.

**Test.** `LargeResultTest.resultMayHaveMoreColumnsThanATable`.
