# N3161: The next run does not complete an interrupted comparison

Status: fixed, apart from the next run of the same input after a hole or a lost spool

- **Found by** a tester of the agent's fixes, a model, on real processes, as a part of [N3042](N3042-restart-before-comparison-hides-a-gap.md).
- **Symptom.** A new pipe or followed file begins with rows that differ from the committed ones, and a kill or a fatal bad row ends its run before it has compared them. The next run commits the new rows instead of failing, and the differing rows were in no file.
- **Cause.** A recovery took each held row before the boundary for one that a step had passed.
- **First fix.** Every input with a cursor stores the start boundaries of its streams before it holds an earlier row, as one after a gap already did. A recovery writes the held rows between the end of the spooled segments and that boundary to `TABLE.rejected.jsonl`, and says so, also if a comparison had begun.
- **Costs.** Uncompared rows that do repeat the record are in both. A run that holds such rows syncs one more file. The spools of earlier releases have no start boundaries, so their uncompared rows are still dropped.
- **Second fix.** The next run of the same input compares the held rows, and fails as the first would have. A conflict also invalidates the spools of the input's earlier runs.
  A partial block would give a false conflict, so it needs a proof that the rows are complete. Each spool stores the cursor at which its run began, and the streams whose rows leave it only for a segment. The run follows these spools back to the first that is missing, and compares from there, or from the end of their segments.
  The next run also knows from the held rows that its input began before the boundary. It used to take further repeated rows for late ones if its own first row was new.
- **Third fix.** Another input cannot compare an incomplete block, since the cluster compares digests. It now stops at the held new rows, and `--on-overlap` sends or rejects them.
  Rejecting them by default would take valid rows from every input that repeats the record correctly. A run also waits for the answer to a recovered segment that repeats committed rows, and meanwhile only offers its own.
- **Remains.** The next run of the same input commits the new rows, and keeps the uncompared ones in `TABLE.rejected.jsonl`, if the stream has a hole or a spool between the runs is gone. So does another input if the stream has a hole.
  Committed rows that the input lacks are noticed only from the next run's first repeated row on.
- **Rejected.** Reading a followed file again does not help a pipe, and after a conflict the held rows of the first reading stay valid, so `--on-overlap continue` doubles them.
- **Tests.** In `AgentRestartTest`: `theNextRunCompletesAnInterruptedComparison`, `aRepetitionAcrossRestartsRejectsNoRow`, `aRestartWithResumeTakesNoRepeatedRowForALateOne`, `aBlockIsNotComparedOnceAnotherInputHasTakenAPartOfIt`, `theUncomparedRowsOfAKilledRunGoToTheRejectedFile` and `theUncomparedRowsOfAPipeWithAFatalBadRowGoToTheRejectedFile`. The third fix has `anotherInputDoesNotSendTheRowsOfAnInterruptedComparison` and `theNextRunWaitsForTheAnswerToASpooledComparison`.
