# N240: A delayed HTTP statement runs if its client's close does not arrive

Status: fixed

- **Found by** the developer of the fix of [N201](N201-script-in-socket-buffer.md), a model.
- **Symptom.** A statement waits at a paused node, and its HTTP client times out. If a proxy keeps the connection open, or a split holds back the
  FIN or the reset, the resumed node runs the statement on newer objects.
- **Cause.** An HTTP client sends nothing after its request.
- **Fixed: a pause of the node that gets the request.** That node can tell that it was paused for 5 s or more. `PauseGuard` then asks the catalog leader whether a table, view or query
  changed meanwhile. If so, or without an answer, the requests that it reads in the next 2 s change nothing. Cost: a client that still waits gets 503 in that case.
- **Open: any other delay**, such as one in a proxy or at the coordinator, and a delayed `ALTER STREAM`. The node receives the same bytes whether the client has given up or still waits, and one that waits must be served.
  A version or a second request from the client would break `curl`.
- **Tests.** `PauseGuardTest`, and `HttpServerTest.detectsAClientThatHasTimedOutWithoutADeliveredClose`, which is expected to fail.
- **Closed.** Requests carry a catalog version, and `PauseGuard` is deleted; see [Name reuse](../name-reuse.md). Test: `HttpApiTest.delayedStatementKeepsANewerQueryOfTheSameName`.
