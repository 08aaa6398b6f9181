# N201: A script that was sent to a paused node purges a newer query

Status: open

- **Found by** the tester of the operations fixes, a model.
- **Steps.** Pause a node with `SIGSTOP`, and send it `DROP QUERY q PURGE` over HTTP. Close the connection after a timeout of 30 s. At another node,
  repeat the statement and create a new `q`. Resume the paused node.
- **Symptom.** The new query and its stable record are purged.
- **Cause.** The fix of [N13](N13-delayed-script.md) dates a script when `AdminService` creates its `ScriptGuard`. Time in the socket buffer does not count,
  so the script looks recent and is bound to the new query. The binary protocol behaves alike in the simulation.
- **Not attempted.** Sending, with the script, a catalog version that the client has read, and refusing targets that are newer.
- **Test.** `DropQueryTest.purgeThatWaitedAtAPausedNodeKeepsANewerQuery`, which is expected to fail.
