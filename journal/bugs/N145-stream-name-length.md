# N145: stream names were limited to 128 characters

Status: fixed

- **Found by** a review of the code, and confirmed by the client tester, a model.
- **Symptom.** `CREATE STREAM` refused a name of 129 characters, although the documented limit is 256.
- **Cause.** The parser had a limit of its own. So had the sites of a token.
- **Fix.** Both allow 256.
- **Test.** `NameLengthTest`.
