# N201: A script that was sent to a paused node purged a newer query

Status: fixed

- **Found by** the tester of the operations fixes, a model: `DROP QUERY q PURGE` timed out at a paused node, the client repeated it elsewhere and
  created a new `q`, and the resumed node purged that.
- **Cause.** The fix of [N13](N13-delayed-script.md) dated a script by its arrival, so time in a socket buffer did not count. Stream statements had no guard.
- **Fix.** Each change reads the state, asks the client whether it still waits (`CallerCheck`), and commits by compare-and-set. The question passes through
  every forwarding node, and needs no clock. It covers schema and stream statements, reference tables, tokens and node states. `ALTER STREAM` has no catalog
  transaction, so its primary compares its term and a change count. An HTTP client waits while its connection is open. A closed and a half-closed socket
  send the same FIN, so the node then sends the first byte of the status line and waits 1 s for a reset.
- **Rejected.** A catalog version in the request: `curl` sends none, and streams change outside the catalog.
- **Cost.** One round trip to the client per change, and one more to the primary per `ALTER STREAM`; 1 s for a client that half-closes. A script stops when its client exits.
- **Remainder.** [N240](N240-http-close-not-delivered.md).
- **Tests.** `DropQueryTest.purgeThatWaitedAtAPausedNodeKeepsANewerQuery`, `DelayedScriptTest.resumedNodeDoesNotPauseAStreamAfterALaterResume` and
  `HttpServerTest.detectsAClientThatHasClosedItsConnection`.
