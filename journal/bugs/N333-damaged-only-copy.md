# N333: a damaged ingest entry stopped the queries of a single node

Status: fixed

The operator tester, a model, found it. The query stayed `running` just before the damage, and `status` blamed the source.

**Cause.** A damaged entry became a gap only if the partition had another holder.

**Fix.** It always does, so the node logs the loss, the record gets a gap, and later rows are read. The chunk is kept as `*.damaged`.
With two nodes, the same script showed [N291](N291-copied-gap-not-announced.md).

**Test.** `DamagedOnlyCopyTest`.
