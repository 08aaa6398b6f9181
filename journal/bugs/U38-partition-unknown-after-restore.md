# U38: After a file-by-file restore, a partition stayed `unknown`

Status: ruled out; an earlier fix covers it

The [check of the restore](../restore-check.md#the-partition-that-did-not-return) met it, and was not repeated after its fix, which makes the members record their epoch in a restored catalog.

**Repeated** by a model on nine node processes. Every node's catalog was copied before a set change, and its other files after it. All nodes were restored from those copies, and the cluster was released.
In two of two runs the stream was active, took a new segment, and the record had every row.

**Test.** `RestoredCatalogTest`.
