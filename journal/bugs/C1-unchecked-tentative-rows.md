# C1: Most tentative rows were not checked

Status: fixed

- **Found by** the review of the checks, a model.
- **Symptom.** The simulation accepted any tentative row of 20 templates, and the benchmark any of `transient_alert`. That hid [K10](K10-mixed-lineages.md).
- **Fix.** `SubsetOracle` evaluates the query over only the input rows that a row names, which is exact for joins, `THROTTLE` and `ROLLUP`.
  A count or a rank must be below the complete one. `TentativeRows` also requires each row that does not depend on the sites that its version
  names as absent. No untrue row was found.
- **Wrong guesses.** A semi-join's row over a subset need not be in the complete result: its first match can be later. A version cannot name a site
  that was added on the other side of a split, so such a site counts as absent until stable output has passed its start.
- **The last five templates.** With absent input, any row of `SESSION`, `CLUSTER`, `NEAREST_VERSION`, `PIPELINE` and `DEEP_PIPELINE` still passed. `InputBounds` now
  decides exactly whether a session can exist, and bounds clusters and sums of versions. A pipeline's value is bounded by the complete result before its rank filter.
  For queries of one fragment, `ExactLabels` recomputes each version from its label and requires equal rows.
- **Tests.** `SubsetOracleTest` and `InvariantTest`.

## Fixed part: the benchmark accepted any tentative `transient_alert`

- **Found by** a review of the checks by a model. The simulation's part is in [K10](K10-mixed-lineages.md).
- **Symptom.** No tentative value of the 8-stage queries was checked. A run with an outage also ignored their inexact rows at all times.
- **Cause.** Vetoes and ranks are not monotone, so the stable record bounds nothing.
- **Fix.** `AlertCandidates` looks for each value in the input, without the vetoes. Inexact rows count before the cut, after the recovery, and throughout for
  a subscription that reaches all its input.
- **Limit.** The conditions are necessary, not sufficient: each value may come from a different subset. `soak --chains` checks that stages mix no versions.
- **Cost.** The verifier generates the input once more.
- **Tests.** `RunVerifierTest.transientAlertNeedsInputForEachValue` and `outageExcusesNoInexactAlertOverReachableInput`.
