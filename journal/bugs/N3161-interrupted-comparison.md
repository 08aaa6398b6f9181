# N3161: The next run does not complete an interrupted comparison

Status: open

- **Found by** a tester of the agent's fixes, a model, on real processes, as a part of [N3042](N3042-restart-before-comparison-hides-a-gap.md).
- **Symptom.** A new pipe or followed file begins with rows that differ from the committed ones, and a kill or a fatal bad row ends its run before it has compared them. The next run commits the new rows instead of failing, and the differing rows are in no file.
- **Cause.** A recovery takes each held row before the boundary for one that a step has passed.
- **Test.** `AgentRestartTest.theNextRunCompletesAnInterruptedComparison` is expected to fail.
