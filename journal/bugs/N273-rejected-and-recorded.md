# N273: Rows of a corrected input were both rejected and in the record

Status: fixed

Found by `AgentFaultTest`, seeds 0, 12 and 20. After a fatal bad row and a restart with `--on-error skip`, `TABLE.rejected.jsonl` listed rows that the record had.

**Cause.** All held rows of the failed run were rejected as soon as an input repeated it.

**Fix.** The failed run's spool is marked as corrected, durably. `SupersededRows` rejects one of its rows only when the boundary passes it and the new input has not
supplied it.

**Test.** `AgentHandoverTest.aRowThatCorrectedInputRepeatsIsNotAlsoRejected`.
