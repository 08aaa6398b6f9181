# N3041: A running agent does not notice a restore to an earlier leader epoch

Status: open, without a test

- **Found by** a tester of the agent's fixes, a model, on real processes.
- **Symptom.** It retried `cannot verify the fetched records` instead of failing, in 3 of 7 runs. No row is lost.
- **Cause.** The verifier, which lasts since the fix of N2986, probably ignores earlier epochs. That fix stays, since N2986 needs a more ordinary fault.
