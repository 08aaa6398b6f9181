# C7: three tests had limits close to their noise

Status: fixed

Found by a review of the checks by a model. No limit has changed.

| Test | Cause of the noise | Fix | Before | After |
|---|---|---|---|---|
| `LargeClusterTest`; limit 5% | A window of 10 s held 14 or 15 heartbeats of each idle link. | The window is ten periods, or 7 s. | Up to 5.1% between windows | Up to 1.3%, in 8 seeds |
| `OperatorScalingTest`; limit 50 | The two sizes were timed in turn, with different compiled code and contention. | Their batches alternate. | One case's ratio was 10 to 23 in five runs. | The seven highest ratios vary by a factor of 1.35 at most. The highest is 29 to 33. |
| `sourceSendsLiveSegmentsBeforeItsBacklog`; limit 300 ms | Live segments queued behind the backlog. | Earlier changes had removed the delay; they were not bisected. The test now runs three seeds. | [Up to 294 ms](../commit-path.md) | 110 to 170 ms, in 40 seeds |

The ratios were measured on a saturated machine. A join that tests every candidate had 59 to 63 with the new method, and so still fails.
