# N3210: A command that left the queue reserved every stream for one poll

Status: fixed

- **Found by** CI: `AgentHandoverTest.aRowOfAnotherAgentsStreamDoesNotBlockTheOwnStreams` once saw "waiting until" on a saturated machine. Forty repetitions did not, so that this was its cause is inferred from the code.
- **Symptom.** An agent reported that another one was sending to its stream, and continued 20 ms later.
- **Cause.** A leaving command deletes its entry's file before it releases the lock. A locked entry without a file counted as a joining command, which may need any stream.
- **Fix.** An entry whose file has been read before is leaving if the file is missing. Releasing the lock first would not do: the reader can test the lock before the release, and read after the deletion.
- **Costs.** None.
- **Tests.** `CommandQueueTest`.
