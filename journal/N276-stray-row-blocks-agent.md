# N276: A row of another agent's stream blocks a pipe, file or Kafka agent

Status: open

Suspected by a model that read the code, and reproduced by the test below. The agent says that it waits, and sends none of its own streams until the other ends.

**Cause.** An agent without named streams takes over each stream that a row names, and waits for its lock.

**Considered, not built.** A socket rejects such a row. Here that would turn a delay into a loss: the input that follows another one waits for the same lock, and all
its rows are valid. Setting the rows aside needs a boundary per stream within one run, in the spool and in Kafka's offsets.

**Test.** `AgentHandoverTest.aRowOfAnotherAgentsStreamDoesNotBlockTheOwnStreams`, which is expected to fail.
