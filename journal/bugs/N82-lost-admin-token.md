# N82: the procedure for a lost admin token failed at its first step

Status: fixed

- **Found by** the operator tester, a model.
- **Symptom.** After `init --update`, the first `nodes check` of the rolling restart failed: "the token is invalid or has been revoked".
- **Cause.** A node read `admin.token.sha256` only at its start, and the check precedes the restart.
- **Fix.** A deployed node reads the file four times a second, and ignores it while it is incomplete.
- **Cost.** One thread.
- **Test.** `AdminTokenReloadTest`.
