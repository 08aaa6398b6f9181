# U16: A delayed HTTP replacement without `catalog_version` overrode a later one

Status: fixed

Known from the [journal](../name-reuse.md), and reproduced on a node. The old SQL then produced the record. A plain `DROP QUERY` could be delayed in the same way.

**Cause.** A delayed request has the same bytes as a new one.

**Fix.** Once a query has been replaced, an HTTP script needs `catalog_version` to replace or drop it, as it did to purge it.

**Cost.** A `curl` script must send the parameter from its second replacement of a query on, and after an automatic one.

**Remains.** A `CREATE OR REPLACE` that was sent before the query's first creation still replaces it. Refusing that would refuse every first replacement. A delayed `CLOSE` overrides nothing, since no statement reopens a stream.

**Test.** `DelayedReplacementTest`.
