# N3222: With `--on-overlap repeat`, a restart before the comparison still hid the gap

Status: fixed

Found by a tester of the agent's fixes, a model, on real processes, with the steps of [N3042](N3042-restart-before-comparison-hides-a-gap.md). 38 rows were lost. 322e186d has it too.

**Cause.** The option made an early row a proof without a comparison, also after a break.

**Fix.** A first row that may be late needs the comparison with that option too.

**Costs.** Those of N3042 and N3160, now also with that option.

**Tests.** `RotationTest.aLateFirstRowAfterATruncationIsNoProofForTheNextRun`.
