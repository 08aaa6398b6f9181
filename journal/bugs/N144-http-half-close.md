# N144: an HTTP client that half-closed got no response

Status: fixed

- **Found by** a review of the code, and confirmed by the client tester, a model.
- **Symptom.** After `shutdown(SHUT_WR)`, as in `nc -N`, the request ran but the connection closed without a response.
- **Cause.** Netty closes a channel at the end of its input by default.
- **Fix.** The connection stays open until every complete request is answered. A truncated one is discarded.
- **First attempt.** It still failed after a TLS 1.3 `close_notify`, at which Netty's BoringSSL engine closes both directions. HTTPS now
  uses the JDK's engine. TLS 1.2 has no half-close.
- **Cost.** The change of engine was not measured. An event stream notices a client that has gone at its second write instead of its first.
- **Test.** `HttpServerTest.answersCompleteRequestsAfterAHalfClose`.
