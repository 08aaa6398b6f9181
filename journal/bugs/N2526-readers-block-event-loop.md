# N2526: event streams sort large results on the node's event loop

Status: fixed

- **Found by** the tester of the clients, a model, on real processes.
- **Symptom.** Eight HTTP readers of windows of 500,000 groups each stalled the loop for 0.45 to 0.75 s per window. An unrelated query with `max_delay = '1s'` was up to 3.7 s late.
- **Cause.** A node's own subscribers run on its event loop, where `EventSequencer` sorted each event. One timestamp is not divided.
- **Fix.** `Subscriber.next` sorts an event of over 8,192 rows on the thread that reads it. Until then the event counts twice.
- **Remaining.** Decoding, which is linear, stays on the loop. So does the sort of a tentative event with several versions, which needs a partial split.
- **Test.** `AustralisClientTest.largeEventIsSortedByTheThreadThatReadsIt`.
