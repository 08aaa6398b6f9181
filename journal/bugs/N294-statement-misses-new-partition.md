# N294: a statement failed just after a region got its first stream

Status: fixed

**Found by** `soak --lifecycle`. `CREATE OR REPLACE QUERY` failed with "there is no partition named 'markers/r3'".

**Cause.** A statement reads the leader's catalog, but `PartitionCaller` looked each partition up again in the node's own copy, which shows a
change only once it is synced.

**Fix.** The caller's entry is used unless the copy has a later one.

**Test.** `LaggingVoterCopyTest`.
