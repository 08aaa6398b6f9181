# N276: A row of another agent's stream blocks a pipe, file or Kafka agent

Status: fixed

Suspected by a model that read the code, and reproduced by a test. The agent sent none of its own streams until the other ended.

**Cause.** An agent without named streams takes over each stream that a row names, and waits for its lock.

**Fix.** An agent that has a stream now waits only until the owner's stored boundary passes the row (`ForeignStreams`). The row can then never enter the record, so it is a bad row, also for each restart.
Rejecting it at once, as a socket does, would lose the valid rows of an input that follows another.

**Still open.** The agent waits for the lock as before if it has no stream yet, since it may be the owner's successor; if the row may repeat its own earlier input; with `--resume --on-error fail`; and
if the owner acknowledges nothing for 10 s. Polling without that timeout would hide two agents that wait for each other. Setting the rows aside needs a boundary per stream in the spool and in Kafka's offsets.

**Tests.** `AgentHandoverTest.aRowOfAnotherAgentsStreamDoesNotBlockTheOwnStreams`, and `aFirstRowOfAnotherAgentsStreamDoesNotBlockTheOwnStreams`, which is expected to fail.

**Closed** by [the redesign](../agent-continuity.md). Bytes are spooled before any lock, and an agent with streams of its own waits at most 10 s without progress. `AgentHandoverTest.aFirstRowOfAnotherAgentsStreamDoesNotBlockTheOwnStreams`.
