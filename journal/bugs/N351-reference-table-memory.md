# N351: a reference table within its limit stops the node

Status: fixed

**Found** by a developer, a model, while [testing the limits](../limits-tested.md). A table of 4,194,280 rows of one `BIGINT` was loaded.
A node with a heap of 256 MiB exited when a query joined it. It is a part of [K23](K23-memory-without-bound.md).

**Cause.** The limit of 4 MiB applies to the encoding, in which an integer takes 0 to 8 bytes. Decoded and indexed, such a row takes about 50
bytes. Nothing bounded that size, or its sum over tables and sets of join keys.

**Fix.** `ReferenceMemory` estimates the size from the row count and the schema, without decoding. A load is refused if the table and one
index exceed a quarter of the heap. A query is refused if it adds an index and all indexes then exceed it. A query that adds none is
always accepted, so existing queries can be replaced.

The sum is over the cluster and not over a node, because a failover can move any query to any node. A node's own count was rejected: its
indexes are freed by the garbage collector, so the same queries would fail only now and then.

**Cost.** At 256 MiB, all joined tables together have at most about a million rows. Queries that exist at an upgrade are not checked. As for
the catalog's size, the heap is that of the node that runs the statement, so a node with a smaller one is not protected.

**Test.** `DataLimitTest.referenceTablesAreLimitedInEncodedSizeAndInMemory`.
