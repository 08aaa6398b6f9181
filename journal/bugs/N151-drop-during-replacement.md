# N151: Dropping a query whose replacement was pending made `export` fail

Status: fixed

- **Found by** the record tester, a model: `export` reported a gap before the boundary, also after the silent site had returned.
- **Cause.** The drop ended each version at its own frontier.
- **Fix.** A replaced version that has not failed runs on to its boundary, but [not beyond the input at the drop](N200-drop-before-boundary.md).
- **Cost.** It holds its input until the site returns, or is paused or closed.
- **Test.** `LateStatementTest.dropDuringAPendingReplacementLeavesNoGap`.
