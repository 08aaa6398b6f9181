# N2827: In a split, the rows of a new stream were bad rows, and their span became empty

Status: fixed

Found by the clients tester, a model, on real processes. 194 valid rows were missing without a hole. Without `--on-error skip`, the agent exited.

**Cause.** The listing of a cut-off node counted as a proof that the stream does not exist.

**Fix.** The agent waits until a node has confirmed its listing with the leader. Live input with `--on-error skip` instead skips the row and stores its value. If that stream joins later and is unused, it has a gap up to its own first row.

**Rejected.** Always waiting: one bad value would stop the tentative output of all streams of the agent until healing.

**Costs.** The state file `unconfirmed-streams.v1`. The skipped rows must be sent again from the bad rows to fill the hole. Another machine does not know of them.

**Tests.** `UncommittedRestartTest.aStreamThatMayExistBeyondASplitIsNotDeclaredEmpty`.
