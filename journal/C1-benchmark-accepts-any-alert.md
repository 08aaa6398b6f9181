# C1: the benchmark accepted any tentative `transient_alert`

Status: fixed

- **Found by** a review of the checks by a model. The simulation's part is in [K10](K10-mixed-lineages.md).
- **Symptom.** No tentative value of the 8-stage queries was checked. A run with an outage also ignored their inexact rows at all times.
- **Cause.** Vetoes and ranks are not monotone, so the stable record bounds nothing.
- **Fix.** `AlertCandidates` looks for each value in the input, without the vetoes. Inexact rows count before the cut, after the recovery, and throughout for
  a subscription that reaches all its input.
- **Limit.** The conditions are necessary, not sufficient: each value may come from a different subset. `soak --chains` checks that stages mix no versions.
- **Cost.** The verifier generates the input once more.
- **Tests.** `RunVerifierTest.transientAlertNeedsInputForEachValue` and `outageExcusesNoInexactAlertOverReachableInput`.
