# N335: `DROP QUERY` ended no subscription while a replica was down

Status: fixed

The readers tester, a model, found it. With one replica's node killed, a subscription outlived the drop, and its open alerts were not withdrawn.

**Cause.** The subscriber waited until every replica had announced the drop, although a fence had made the record's end final.

**Fix.** One replica suffices if it has the record up to the final end in the catalog. Only such a replica announces exactly "query NAME was dropped".
Any other reason still needs every replica, since the missing one may have more rows. That includes a record whose end an earlier release did not store.

**Test.** `DropWithDeadReplicaTest`.
