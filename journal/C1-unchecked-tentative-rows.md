# C1: Most tentative rows were not checked

Status: open

- **Found by** the review of the checks, a model.
- **Symptom.** The simulation accepted any tentative row of 20 templates, and the benchmark any of `transient_alert`. That hid [K10](K10-mixed-lineages.md).
- **Fix.** `SubsetOracle` evaluates the query over only the input rows that a row names, which is exact for joins, `THROTTLE` and `ROLLUP`.
  A count or a rank must be below the complete one. `TentativeRows` also requires each row that does not depend on the sites that its version
  names as absent. No untrue row was found.
- **Wrong guesses.** A semi-join's row over a subset need not be in the complete result: its first match can be later. A version cannot name a site
  that was added on the other side of a split, so such a site counts as absent until stable output has passed its start.
- **Open part.** With absent input, the rows of `SESSION`, `CLUSTER`, `NEAREST_VERSION`, `PIPELINE` and `DEEP_PIPELINE` still pass.
  `soak --chains` checks queries of that shape exactly.
- **Test.** `InvariantTest`, whose case of a session is expected to fail.
