# K14: stored plans keep their wrong results

Status: fixed

- **Known** from the project's change log and tests.
- **Symptom.** A query that an earlier release created kept the wrong results of N53 to N58, N125, N129 and the changes after b29907f.
  Nothing in its status said so.
- **Cause.** The catalog stores the physical plan. Replicas replay it and compare their output with what was delivered, so the
  fixes changed only the planner, and the engine keeps the former functions.
- **Fix.** `PlanUpgrader` plans each such query again, once per planner version, and replaces it at a boundary if the plan differs.
  The catalog lacks the option `placement`, so it tries each, and takes the plan with the stored stages. Delivered rows do not change.
  A lookback over 5 minutes moves the boundary ahead, so that the new version collects it from live input and no alert is late ([N221](N221-upgrade-reads-long-lookback.md)).
  Its wrong results then end within one lookback, for which its nodes hold both states.
  A query that it cannot replace is `outdated`, with the reason.
- **Cost.** One fence per replaced query, whose nodes hold the state of both versions until the old one finishes. A query with a wrong plan
  no longer keeps it until `CREATE OR REPLACE QUERY`, as the upgrade steps of cc10a336 said.
- **Open part.** In these cases a replacement without an operator would do more harm than the stored plan:
  - N54 makes result times earlier. The old version would end before it emits rows that the new one places before its own start.
  - N53 widens column types, and connected subscribers have the first version's schema.
  - An unbounded lookback is read again from the query's start, and no alert arrives meanwhile. No later boundary shortens that. Passing the checkpoint to the new plan would
    avoid that, but the state holds values of the wrong functions, and no replay could reproduce it.
  - A query stores the text of its `SELECT`, not that of its views, and a view can be created again with other SQL. So it is replaced only
    if the plans differ in nothing but the versions of functions.
  - Its stages have changed, so that the stored nodes do not fit, or its SQL is now refused.

  Stopping such a query would end its alerts at an upgrade, although its input may never reach the wrong case.
- **Test.** `OutdatedPlanTest`; its case with an unbounded lookback is expected to fail. `UpgradedMembershipTest` has the long lookback. `StoredPlanTest` shows that a stored plan's output is unchanged.
- **Closed.** A query that cannot be replaced now fails at a fence, through ordinary failure entries, and keeps its input. The boundary is no longer moved ahead for a long lookback, because late rows are better than wrong ones.
  The stored plan still runs from the upgrade until that fence. Tests: `OutdatedPlanTest.planWithAnUnboundedLookbackFailsUntilAStatementReplacesIt`, `UpgradedMembershipTest.planThatCannotBeReplacedHasNoLaterOutputAndIsContinuedWithoutAGap`.
