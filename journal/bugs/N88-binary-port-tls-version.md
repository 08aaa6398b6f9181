# N88: the binary port accepted TLS 1.2

Status: fixed

- **Found by** the access tester, a model.
- **Symptom.** A TLS 1.2 handshake completed.
- **Cause.** Only the dialer limited its protocols.
- **Fix.** The acceptor does too.
- **Test.** `TlsTransportTest.acceptorRefusesTls12`.
