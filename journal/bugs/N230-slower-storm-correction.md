# N230: A storm had many more late rows than at cc10a336

Status: fixed

- **Found by** a developer, a model, who repeated the storm benchmark after other fixes.
- **Symptom.** After a 60 s storm on 36 nodes, a23a3094 had 12,959 late rows and cc10a336 had 2, in one run each.
- **Cause.** The commits were not bisected. Logs of every late lane showed one new wait and two older ones.

| Late rows waited for | Fix | Test |
|---|---|---|
| The end of the correction, because stage 5 of `transient_alert` withheld them after the fix of [K10](K10-mixed-lineages.md) | The reset of [N202](N202-withheld-tentative-rows.md). A busy stage no longer postpones a revision that its newest rows need. | `MixedLineageTest.longFrameResumesAfterAStormBeforeTheCorrectionEnds` |
| Spare scans, which each reopened standby session and each link to a busy node started cold | A standby subscribes 350 to 700 ms later after an outage. A busy member's slow link starts no comparison. | `StandbySubscriptionTest`, for the first part |
| Cores that other nodes used for replay, because under a quarter of their fragments were busy | Five busy fragments close the [gate](../replay-gate.md). | `ReplayGateTest` |

## Results

Alternating runs of `bench skywatch --scenario storm --nodes-per-region 3 --warmup 10s --fault-duration 60s --seed 511873` on 32 virtual cores.
Both builds skipped the comparison with DuckDB. The host was most contended in the second run with the fix.

| | Late rows | Worst, s | Correction, s | WAN, GB |
|---|---|---|---|---|
| cc10a336 | 22; 260; 262 | 24; 21; 23 | 26; 22; 25 | 6.6; 5.9; 6.1 |
| With the fix | 145; 596; 155 | 21; 31; 20 | 22; 32; 22 | 5.7; 6.6; 5.8 |

The remaining late rows are [K31](K31-late-rows-after-healing.md).

- **Failed attempt.** Revising on every busy fragment whose live output was not yet overdue: 5,374 to 20,711 late rows in three 45 s storms, against 1,228 to 6,658.
- **Costs.** If only a standby member returns after an outage, it is read 350 ms later. `soak 1 18 --overload` has 4 failing seeds, against 2 at a23a3094;
  all four compute a span 4 times, against a budget of 3.
