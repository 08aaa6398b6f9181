# N2640: 5,000 idle queries saturate a node's event loop

Status: fixed

- **Found by** the author of [U45](U45-refused-submission.md), a model, as the cause of a slow test.
- **Symptom.** With 5,000 queries and no input, the loop of their node was 97% busy.
- **Cause.** A replica is polled every 50 ms once its stable output is old, so that it announces a stall in time. That went on after the announcement.
- **Fix.** A poll takes about 200 of the replicas that have stopped, or are stalled and have had no input for 3 s. The others wait for their turn. Input starts a step without a poll.
- **Cost.** With 5,000 such replicas on a node, a change of the stall's cause is announced up to 1.3 s later. With up to 200, nothing changes.
- **Test.** `IdleQueryTest`.
