# N89: another cluster's token got 503

Status: fixed

- **Found by** the restore and access tester, a model.
- **Symptom.** A healthy cluster answered 503, and `subscribe` reported `stalled` without an end.
- **Cause.** A token carries its catalog version. If the other cluster's was higher, every node took its own copy for outdated.
- **Fix.** The node reads the leader's version. A token that is still unknown gets 401: over HTTP at once, and on the binary port at the
  client's retry. Without a leader the answer stays 503, so a stale node never stops a valid source.
- **Rejected.** A cluster id in the token would not help existing tokens, nor one that a restore from a backup has lost.
- **Cost.** A caller without a valid token can keep one read of the leader's version running per node.
- **Test.** `HttpAuthorizationTest.tokenOfAClusterWithALaterCatalogVersionIsUnauthorized`.
