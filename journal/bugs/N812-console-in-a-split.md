# N812: five faults of the console's query page

Status: fixed

| Symptom | Fix |
|---|---|
| No stable rows 30 s into a split; a reconnection dropped older tentative rows | The stream begins before the stable frontier, not the live one. It skips the part of an outage that is older than the 1,000 rows shown. |
| An ended query kept "Failed to fetch" | A successful request clears the error. |
| "Stable up to" the start, with no replica | It reads `record_reachable`. |
| A dropped query was `stalled` | The status has `dropped`. |

**Tests.** `display.test.js` and `console.test.js`.
