# N2504: `SELECT` reported a gap in an intact record

Status: fixed

Found by the history tester, a model. One replica of a replaced version was erased and the other down. The statement got 404, which clients do not retry.

**Cause.** The frontier of the replicas that answered was taken for the end of the version.

**Fix.** The end comes from the catalog. Before it, the statement fails with `unavailable` while a replica is silent.

**Test.** `SelectWithoutMajorityTest.erasedReplicaOfAReplacedVersionShowsNoGapWhileItsPeerIsDown`.
