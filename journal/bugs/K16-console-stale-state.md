# K16: the console showed stale state and wrong causes

Status: fixed

Known from an earlier review of the project.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The badge trailed the status events by up to 8 s. | It followed polling. | It follows the subscription. | `display.test.js` |
| Rows over 30 s old were not shown. | The page asked for 30 s of the record. | It reads further back. | `display.test.js` |
| Six query tabs on one node froze each other. | A browser opens six connections to one host. | The tabs take turns at three subscriptions. | `display.test.js` |
| A stream without a source, or with uncommitted rows, could have the wrong cause. | The node's diagnosis. | The status reports `source_down`. | `QueryStatusTest` |
| A failed script did not say what took effect. | An error response has no results. | The message names those statements, so every client shows it. | `AdminServiceTest` |

A silent node also dims the page, and the plot prefers exact column names.
