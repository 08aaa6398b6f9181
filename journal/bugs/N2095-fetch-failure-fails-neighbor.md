# N2095: a query fails because its neighbour's input exceeds a quota

Status: fixed

- **Found by** the code reviewer, a model, and reproduced by the runtime and stress testers, both models.
- **Symptom.** With 40 MB of text at one timestamp, `SELECT id` failed for good if another query on its node read the text.
- **Cause.** A fetch has the columns of all scans that share a session, and its failure ended every read that waited at that time, whatever its streams.
- **Fix.** A read that fails so is repeated through a reader that shares its sessions only with scans of the same selection and streams. Only that failure is final. Fetching the narrow rows into the shared buffer would have broken the order of selection versions.
- **Cost.** Each such timestamp costs the other queries a second fetch and, unless one was recent, a new session.
- **Test.** `InputProtocolTest.fetchThatExceedsTheQuotaFailsOnlyTheReadWhoseOwnInputExceedsIt`.
