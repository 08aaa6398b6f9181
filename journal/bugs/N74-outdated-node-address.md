# N74: a running client never reached an added or moved node

Status: fixed

- **Found by** the operator tester, a model.
- **Symptom.** Once such a node became the ingest primary, the agent got no acknowledgement again.
- **Cause.** An unknown name and a refused connection both counted as a node that is down, which starts no relay search.
- **Fix.** A client searches for a relay after refusals too. Each target has its own backoff, since the shared schedule of a region would let dead nodes delay
  the search in a partial split.
- **Cost.** One relayed attempt per 8 s from each client to a node that is down.
- **Test.** `OutdatedAddressTest`.
