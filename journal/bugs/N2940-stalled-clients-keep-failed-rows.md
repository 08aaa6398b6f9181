# N2940: a client that stops reading keeps the rows of its failed SELECT

Status: fixed

- **Found by** the tester of the clients, a model, by reading. The fixer reproduced it on a real process.
- **Symptom.** 32 HTTP or PostgreSQL clients stopped reading within a row of 8 MB, and a node of 256 MiB exited with `OutOfMemoryError`.
- **Cause.** An idle `SELECT` fails when others need its memory, and then leaves every budget. The thread that wrote its last batch stayed blocked in the socket with that batch, for up to 10 minutes.
- **Fix.** A blocked write ends when the cursor has failed. The error is queued behind the bytes already written.
- **Cost.** A PostgreSQL client that stalls within a row of over 64 KiB loses its connection instead, since that message cannot be ended early.
- **Test.** `StalledSelectClientTest`.
