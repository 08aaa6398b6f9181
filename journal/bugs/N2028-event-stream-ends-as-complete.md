# N2028: SIGTERM ended event streams as if they were complete

Status: fixed

- **Found by** the client tester, a model: up to 15 of 16 responses ended before `until` without an error.
- **Cause.** The node closes its subscribers first, and the handler took that for the end of the output.
- **Fix.** Only the event that reaches `until` ends a response without an error.
- **Test.** `EventStreamFailureTest.stoppingNodeEndsNoStreamAsComplete`.
