# N14: Replacing a query with an unbounded lookback omitted the open window

Status: fixed

- **Found by** the history tester, a model: the window that was open at the boundary had no row.
- **Cause.** The new version got a later `start`, and so omitted the windows that began before it, but the boundary did not move.
- **Fix.** The boundary is at least that start plus the time ranges of the plan's operators (`QueryPlan.startDuration`).
- **Failed attempt.** Adding the plan's `startLookback`, which leaves out exactly the omitted windows.
- **Test.** `UnboundedReplacementTest`.
