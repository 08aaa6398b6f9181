# N394: Restoring a backup from before the upgrade changed stable rows

Status: fixed

- **Found by** the operator tester, a model: a delivered 2.67 became 2.68.
- **Cause.** `PlanUpgrader` replaced the outdated plan again, at the restored frontier, which was before the original boundary.
- **Fix.** After a restore it replaces nothing. The query is `outdated` until an operator replaces it, with the original [boundary](N387-restore-moves-replacement.md).
- **Cost.** Such a query is under [K14](K14-stored-plans.md), also if it had never been replaced. An undetected restore (N138) must be declared.
- **Test.** `OutdatedPlanTest.planIsLeftToAStatementAfterARestore`.
