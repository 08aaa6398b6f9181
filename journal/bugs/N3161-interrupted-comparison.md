# N3161: The next run does not complete an interrupted comparison

Status: fixed for the next run of the same input, and open otherwise

- **Found by** a tester of the agent's fixes, a model, on real processes, as a part of [N3042](N3042-restart-before-comparison-hides-a-gap.md).
- **Symptom.** A new pipe or followed file begins with rows that differ from the committed ones, and a kill or a fatal bad row ends its run before it has compared them. The next run commits the new rows instead of failing, and the differing rows were in no file.
- **Cause.** A recovery took each held row before the boundary for one that a step had passed.
- **First fix.** Every input with a cursor stores the start boundaries of its streams before it holds an earlier row, as one after a gap already did. A recovery writes the held rows between the end of the spooled segments and that boundary to `TABLE.rejected.jsonl`, and says so, also if a comparison had begun.
- **Costs.** Uncompared rows that do repeat the record are in both. A run that holds such rows syncs one more file. The spools of earlier releases have no start boundaries, so their uncompared rows are still dropped.
- **Second fix.** The next run of the same input compares the held rows, and fails as the first would have. A conflict also invalidates the spools of the input's earlier runs.
  A partial block would give a false conflict, so it needs a proof that the rows are complete. Each spool stores the cursor at which its run began, and the streams whose rows leave it only for a segment. The run follows these spools back to the first that is missing, and compares from there, or from the end of their segments.
  The next run also knows from the held rows that its input began before the boundary. It used to take further repeated rows for late ones if its own first row was new.
- **Remains.** These cases still commit the new rows, and keep the uncompared ones in `TABLE.rejected.jsonl`:
  - Another input runs next. It cannot compare an incomplete block, since the cluster compares digests. Rejecting the held new rows instead would take valid rows from every input that repeats the record correctly.
  - The first run had `--resume`, the stream has a hole, or a spool between the runs is gone.
  - The kill came after the last repeated segment was spooled, and before its answer. The next run fails at that answer, but does not wait for it.

  Committed rows that the input lacks are noticed only from the next run's first repeated row on.
- **Rejected.** Reading a followed file again does not help a pipe, and after a conflict the held rows of the first reading stay valid, so `--on-overlap continue` doubles them.
- **Tests.** In `AgentRestartTest`: `theNextRunCompletesAnInterruptedComparison`, `aRepetitionAcrossRestartsRejectsNoRow`, `aRestartWithResumeTakesNoRepeatedRowForALateOne`, `aBlockIsNotComparedOnceAnotherInputHasTakenAPartOfIt`, `theUncomparedRowsOfAKilledRunGoToTheRejectedFile` and `theUncomparedRowsOfAPipeWithAFatalBadRowGoToTheRejectedFile`. `anotherInputDoesNotSendTheRowsOfAnInterruptedComparison` is expected to fail.
