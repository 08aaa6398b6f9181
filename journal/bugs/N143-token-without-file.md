# N143: `token create -o` with a bad path left a live token

Status: fixed

- **Found by** the operator tester, a model.
- **Symptom.** The command failed, and the name was taken by a token that nobody had.
- **Cause.** The file was written after the token was created.
- **Fix.** A failed write revokes the token.
- **Test.** `DeploymentTest`.
