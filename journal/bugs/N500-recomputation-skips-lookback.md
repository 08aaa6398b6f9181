# N500: A recomputation skipped one lookback of retained input

Status: fixed

- **Found by** the simulation: `soak 7410806 1 --lifecycle`.
- **Symptom.** After the loss of all replicas, a query with 30 s windows continued at 167 s, although a member had input from 107 s.
- **Cause.** A scan's refusal names the start of its output, one lookback after that of its input. The failure stored it as the start of the input, and `QueryRecoverer` added the lookback again.
- **Fix.** The stage subtracts the lookback of the scan.
- **Test.** `RecomputedRecordTest.recomputationReadsAllRetainedInputOfAScanWithALookback`.
