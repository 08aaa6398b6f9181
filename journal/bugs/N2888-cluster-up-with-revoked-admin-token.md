# N2888: `cluster up` failed if `admin.token` was revoked

Status: fixed

- **Found by** the tester of the record's fixes, a model.
- **Symptom.** It waited for 94 s and stopped the nodes, so no other token could be used either.
- **Cause.** It waits for a status, which it requests with that token.
- **Fix.** A refusal of the token ends the wait, since only a node with the catalog refuses it.
- **Test.** `ClusterCommandTest.startsAlthoughTheAdminTokenIsRevoked`.
