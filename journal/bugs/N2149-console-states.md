# N2149: The console and `status` misdescribed six states

Status: fixed

Found by a tester in a browser, a model.

| It showed | Cause | Fix |
|---|---|---|
| A dropped query waits for recovery | Its stopped replicas look like rebuilding ones. | It has no such blocker, and `status` says `dropped`. |
| 0 errors, where `status` counts 123 | The table has only those of stages. | The summary has those of the scans. |
| `stalled` without a reason | A pause is missing input, but no blocker. | The console lists it. |
| An ended query as `stable` | The badge had only the state. | It says `ended`. |
| No rows of a failed query | The error replaced the table. | Both are shown. |
| "No recent rows" without a replica | The page did not subscribe. | It says that no replica answers. |

**Test.** `console.test.js`. Its last two cases use mocked responses. Its three cases for these states fail without the fix.
