# N3161: The next run does not complete an interrupted comparison

Status: open

- **Found by** a tester of the agent's fixes, a model, on real processes, as a part of [N3042](N3042-restart-before-comparison-hides-a-gap.md).
- **Symptom.** A new pipe or followed file begins with rows that differ from the committed ones, and a kill or a fatal bad row ends its run before it has compared them. The next run commits the new rows instead of failing, and the differing rows were in no file.
- **Cause.** A recovery took each held row before the boundary for one that a step had passed.
- **Partial fix.** Every input with a cursor stores the start boundaries of its streams before it holds an earlier row, as one after a gap already did. A recovery writes the held rows between the end of the spooled segments and that boundary to `TABLE.rejected.jsonl`, and says so, also if a comparison had begun.
- **Costs.** Uncompared rows that do repeat the record are in both. A run that holds such rows syncs one more file. The spools of earlier releases have no start boundaries, so their uncompared rows are still dropped.
- **Remains.** The next run commits the new rows instead of failing, and does not detect committed rows that the input lacks.
- **Designs for the remainder, not built.**
  - Read a followed file again. It does not help a pipe, and after a conflict the held rows of the first reading stay valid, so `--on-overlap continue` doubles them.
  - Let the next run of the same input compare the held rows. It needs a proof that they are complete, and a refusal that is durable before its segment leaves the spool. A run of another input cannot compare an incomplete block, since the cluster compares digests.
- **Tests.** `AgentRestartTest.theUncomparedRowsOfAKilledRunGoToTheRejectedFile` and `theUncomparedRowsOfAPipeWithAFatalBadRowGoToTheRejectedFile` fail without the fix. `theNextRunCompletesAnInterruptedComparison` is expected to fail.
