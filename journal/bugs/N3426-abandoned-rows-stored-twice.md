# N3426: Recovered rows of an abandoned span were stored twice

Status: fixed

- **Found by** the connectors tester, a model, with power losses on real processes.
- **Symptom.** A followed file lost its tail and was read again. Its rows of an abandoned span then had two lines each in `TABLE.abandoned.jsonl`. The record was right.
- **Cause.** The held rows of the earlier input and the rows of the new one counted as one origin, within which equal rows are distinct.
- **Fix.** The rows that another input has left have their own origin, as in `TABLE.rejected.jsonl`.
- **Costs.** If two inputs have distinct but equal rows in an abandoned span, the file has one line for both, as it already had across runs.
- **Test.** `AgentRestartTest.aRecoveredRowOfAnAbandonedSpanIsStoredOnceIfTheInputRepeatsIt`.
