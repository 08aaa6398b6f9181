# N2943: a half-closed HTTP client gets a truncated response, and the node logs `epoll_ctl` traces

Status: fixed

- **Found by** several testers, models, as stack traces in the log. The fixer found the truncation.
- **Symptom.** The node logged `epoll_ctl(..) failed: No such file or directory` for a client that had sent its FIN during a request. If that client was still reading, it got 3 MB of a response of 16 MiB.
- **Cause.** Netty 4.2.21 removes a descriptor from epoll when it has no event of interest, but later modifies it instead of adding it. A half-closed socket has none between two writes. 4.2.22 does the same.
- **Fix.** `HalfClosureIoHandler` keeps the descriptors of the HTTP server registered, edge-triggered and without events.
- **Wrong guess.** That reads were resumed on a closed channel. The channel is open, and a test of that case logged nothing.
- **Cost.** None.
- **Test.** `HttpServerTest.halfClosedClientGetsAResponseThatExceedsTheSocketBuffers`.
