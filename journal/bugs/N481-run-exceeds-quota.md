# N481: `run` exceeded its quota on sparse input that a cluster answered

Status: fixed

- **Found by** the SQL tester, a model. A top-1 of a hopping window over a file of 1.4 MB held 274 MB of state, although at most 10 windows overlap.
- **Cause.** `FileRun` passed 2 MiB of input between two boundaries, whatever span of event time it covered. A node divides such a step.
- **Fix.** `ChunkedQuery` drives the same pipelines by `Pipeline.runStep`, and pulls one chunk at a time from each producer.
- **Cost.** A step that could overflow forks the state first. It was not timed.
- **Test.** `RunCommandTest.sparseInputHoldsOnlyTheWindowsThatFitTheQuota`. `QueryVerifier` also runs each of its queries in chunks, under a small quota.
