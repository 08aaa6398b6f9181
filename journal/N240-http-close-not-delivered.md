# N240: A delayed HTTP statement runs if its client's close does not arrive

Status: open

- **Found by** the developer of the fix of [N201](N201-script-in-socket-buffer.md), a model.
- **Symptom.** A statement waits at a paused node, and its HTTP client times out. If a proxy keeps the connection open, or a split holds back the
  FIN or the reset, the resumed node runs the statement on newer objects.
- **Cause.** An HTTP client sends nothing after its request.
- **No fix at the node is possible.** It receives the same bytes whether such a client has given up or still waits, and one that waits must be served.
  Refusing every request after a pause would not cover a delay in the network. A version or a second request from the client would break `curl`.
- **Test.** `HttpServerTest.detectsAClientThatHasTimedOutWithoutADeliveredClose`, which is expected to fail.
