# N86: a removed node kept its event streams open

Status: fixed

- **Found by** the access tester, a model.
- **Symptom.** They reported `stalled` without an end, also after their token was revoked.
- **Cause.** The HTTP listener checked open connections for revoked tokens, but not for its own node's removal.
- **Fix.** The removal closes every authorized connection.
- **Test.** `HttpServerTest.removalOfTheNodeClosesAuthorizedConnections`.
