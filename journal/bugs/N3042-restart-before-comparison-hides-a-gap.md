# N3042: A restart before the first comparison hides a gap

Status: open, without a test

- **Found by** a tester of the agent's fixes, a model, on real processes.
- **Symptom.** A truncated followed file begins with a late row, and its agent gets SIGTERM before it has compared that row. The span of the 40 truncated rows was committed as empty, without a hole or an error, in 4 of 4 runs. 322e186d has it too.
- **Cause.** The next run does not complete the comparison. Input that contradicts the record commits its new rows in the same way, after a kill or a fatal bad row.
