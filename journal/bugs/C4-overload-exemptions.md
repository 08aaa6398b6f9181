# C4: the overload simulation accepted broken budgets

Status: fixed

- **Found by** a review of the checks by a model.
- **Symptom.** CI ran only seeds that passed. Above 70% load, no budget applied but twice the recovery time, and a stall of over a minute passed.
- **Fix.** Every budget and invariant applies at every load, except the bounds for lateness, which `OverloadLatenessTest` requires. CI runs consecutive seeds with every trigger.
- **Found with it.** [N460](N460-span-computed-too-often.md), [N461](N461-stalled-in-an-overload.md), and long stalls in K19 and K20.
- **Limit.** A run reports only its worst invariant, so the two seeds with a long stall can hide a lesser one. A change of the dataflow can change which seeds fail.
- **Tests.** In `OverloadSimulationTest`, each failing seed is an expected failure that names its failed checks. Any other check fails the test.
