# N3161: The next run does not complete an interrupted comparison

Status: open

- **Found by** a tester of the agent's fixes, a model, on real processes, as a part of [N3042](N3042-restart-before-comparison-hides-a-gap.md).
- **Symptom.** A new pipe or followed file begins with rows that differ from the committed ones, and a kill or a fatal bad row ends its run before it has compared them. The next run commits the new rows instead of failing, and the differing rows are in no file.
- **Cause.** A recovery takes each held row before the boundary for one that a step has passed.
- **Designs, none of them built.**
  - Write the uncompared rows to `TABLE.rejected.jsonl`. Rows that do repeat the record are then in both.
  - Read a followed file again. It does not help a pipe, and after a conflict the held rows of the first reading stay valid, so `--on-overlap continue` doubles them.
  - Let the next run of the same input compare the held rows. It needs a proof that they are complete, and a refusal that is durable before its segment leaves the spool. A run of another input cannot compare an incomplete block, since the cluster compares digests.
- **Test.** `AgentRestartTest.theNextRunCompletesAnInterruptedComparison` is expected to fail.
