# K14: stored plans keep their wrong results

Status: open

- **Known** from the project's change log and tests.
- **Symptom.** A query that an earlier release created keeps the wrong results of N53 to N58, N125, N129 and the changes after b29907f.
  Nothing in its status says so.
- **Cause.** The catalog stores the physical plan. Replicas replay it and compare their output with what was delivered, so the
  fixes changed only the planner, and the engine keeps the former functions.
- **Considered, not built.** After an upgrade, plan each query's SQL again, and replace the query if the plan differs. That keeps
  delivered rows, but three cases have no right replacement:
  - N54 makes result times earlier. Inside the largest window, the old version ends before it emits rows that the new one places
    before its own start, so the record would lose them. The cut must wait for the end of that window.
  - N53 widens column types, and the first version's schema must admit the rows of all later ones.
  - Some SQL of b29907f is now refused.

  Stopping such a query instead would end its alerts at an upgrade, although its input may never reach the wrong case.
- **Test.** `OutdatedPlanTest`, which is expected to fail. `StoredPlanTest` shows that a stored plan's output is unchanged.
