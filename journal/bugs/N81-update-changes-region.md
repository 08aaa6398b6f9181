# N81: `init --update` accepted a changed region

Status: fixed

- **Found by** the access tester, a model.
- **Symptom.** A region with streams lost all its nodes, and its site could get no further stream.
- **Cause.** Only omitted nodes were checked.
- **Fix.** An inventory that changes a node's region is refused, with the procedure that moves a machine.
- **Test.** `DeploymentTest.nodeIsAddedByAnUpdateAndOmittedOnlyAfterItsRemoval`.
