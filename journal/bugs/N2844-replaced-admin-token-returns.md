# N2844: a replaced `admin.token` became valid again

Status: fixed

- **Found by** the operator tester, a model. 322e186d has it too.
- **Symptom.** A token was created through a node that still had its old directory. The old `admin.token` then worked at every node, and the new one at none.
- **Cause.** Each token change stored the serving node's `admin.token` as the latest, if the catalog had never held it.
- **Fix.** A change stores it only if it is made with that token, or revokes it. Until then each node accepts the one in its own directory.
- **Limit.** The files have no order. A change with the old token itself, through a node with the old directory, still makes it the latest if the catalog has never held it. Replacing it once more repairs that.
- **Test.** `ReplacedAdminTokenTest`.
