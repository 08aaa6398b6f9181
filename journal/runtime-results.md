# What the runtime's replacement gained and cost

Every plan now runs on [heads](heads.md) and [lane trees](lane-trees.md), and the old runtime is deleted. The deletion came first, on a branch.

## Step by step

Single 30 s storms on 36 nodes with 256 MiB, at the full load. They had 22 cores of a busy machine and a profiler, which together inflate the cores by about a third.
Each row has the earlier changes and several others, so it is not the gain of one change.

| Build | Late and missing rows | Correction | Healthy cores |
|---|---|---|---|
| Heads for one fragment (69446088) | 131,000 | Not within 30 s | 11.3 |
| [Forks in constant time, pruned and shared scans](shared-scans.md); large groups off the members | 104,000 | Not within 25 s | 9.9 |
| All plans on heads; [recent rows stay in memory](live-path.md); a storm of 20 s | 2,234 | Not within 25 s | 9.7 |
| [Replay jobs](replay-jobs.md), and one replay for both chains | 2,114 | 24 s | 9.1 |
| Fewer trees and substitutes after healing (about e443c9bf) | 0 | 21 s | 9.7 |
| A later build | 660 | 20 s | 8.5, without the profiler |

## On a machine that ran nothing else

One run per cell, alternating, with 112 and then 72 MiB of young generation (ed39d38b, 54c6c5a9). An asterisk marks a run that other tenants of the host disturbed.

| 60 s of | Late rows | Worst, s | Correction, s | Healthy cores | Full collections |
|---|---|---|---|---|---|
| `storm`, 36 nodes | 19; 12* | 3.3; 4.5* | 21.5; 31.4* | 8.2; 8.6* | 152; 185* |
| `region-split`, 36 nodes | 0; 0 | 2.1; 2.9 | 16.9; 20.5 | 9.2; 8.7 | 263; 222 |
| `storm`, 300 nodes | 26,787*; 2,825 | 97*; 4.5 | 53*; 53 | 19.3*; 12.7 | 325*; 205 |

These runs do not confirm the [smaller young generation](node-heap.md): it corrected more slowly in both pairs on 36 nodes. The disturbed run on 300 nodes was overloaded before its fault.
In earlier runs, 8c515bd9 had a worst latency of 28 to 32 s and a correction of 30 to 34 s in the first scenario, with 7.5 healthy cores and 66 MB/s. The WAN now carries 77 to 80 MB/s.

## Against 8c515bd9

Three alternating 60 s storms on 36 nodes, on a machine that ran nothing else. The second run of 8c515bd9 timed out on a disturbed host.

| Build | Late rows | Worst, s | Correction, s | Healthy cores | MB/s | p99 stable, ms |
|---|---|---|---|---|---|---|
| 8c515bd9 | 3,717; 364 | 38; 25 | 40; 27 | 7.9 to 9.5 | 66 | 350 to 370 |
| 322e186d | 120; 31,898; 0 | 3.8; 26.3; 2.0 | 20; 42; 18 | 7.0 to 9.2 | 78 | 530 to 640 |

One 5-minute storm of 322e186d on 36 nodes had 305 late rows, the worst after 4.9 s, and was corrected in 52 s.

## The 10-minute storm

[One run](../docs/performance.md) of 498a36a6 on 300 nodes. Its correction had three phases:

| Seconds after healing | Limit | State at the end |
|---|---|---|
| 0 to 60 | The cores are saturated: 25 to 27 for the nodes, at 340 to 500 MB/s | The backlog of 732,500 segments is committed. All late rows were due in the first 35 s. |
| 60 to 100 | The cores | All but 24 of 420 subscriptions are stable. |
| 100 to 136 | One node, which replays 12 `beam_health` queries | It had 150 MB of live data in an old generation of 184, and spent half of its time in collections. |

That node had 31.5 MiB of estimated state, and the one with the other 8 queries 21. A limit of 28 MiB per node instead of 32 should balance them, but with `--query-regions r01,r07` it
divided another family between two nodes, so it was not kept. Three nodes per chain would cost 17 MB/s.

## Where the rest goes

- **A correction** takes about 300 core-seconds beyond the live load after a 60 s storm. Reading the log and the operators are about 55 of them.
  The backlog's commit takes up to 12 s per partition beside 200 queries, and under 3 s beside one.
- **Healthy traffic** was 11,000 `LIVE` frames with data, 6,500 empty ones and 4,000 `INGEST` frames per second, soon after the deletion. Selected rows were 57 MB/s and
  the log's replication 19. `beam_health` on one node per chain would save 17 MB/s, but its 56 MiB do not fit twice. A relay in the consuming region is not built.
- **A split** causes 4,300 connection attempts per second. One probe per region was considered and not built: it adds a round trip at healing, which a bound of 1 s cannot spare.

## Not done

- The dataflow modules have 26,700 lines, as many as before the deletion. The aim was 14,000.
- Stored placements are never regrouped, so an upgraded Sky Watch cluster would send about 167 MB/s of input, and share little. `ALTER QUERY ... SET (regions, replicas)` could place
  a query again. That needs the stored options, a queue of moves per fragment, and a preference for the largest similar group.
- Each partition of a stage that reads a table receives and scans all selected rows.
- `status` does not show a selection's bytes. A lone unselective query has not been compared with 8c515bd9, and 1 Gbit/s uplinks have not been measured.
- `DelayBudget` does not reserve the round trip of a requested tree.

## Other scenarios against 8c515bd9

One alternating pair each, on 36 nodes and a machine that ran nothing else, with seeds 42001 to 42008. Each cell is late rows; worst latency in s; correction in s. Every finished run passed the gate.

| Scenario | 8c515bd9 | 764bbfa1 |
|---|---|---|
| `restart-all` | Timed out on a disturbed host | 91,434; 19.5; 24.2 |
| `crashes`, 40 s | 0; 2.4; 0.5 | 0; 2.3; 1.0 |
| `hot-key` | 0; 0.5; 0.5 | 0; 0.7; 0.9 |
| `cpu-throttle`, 15 s | 174,636; 29.6; 18.5 | 239,576; 37.9; 27.3, against a bound of 9.3 |
| `disk-stall`, 15 s | 0; 2.3; 3.7 | 0; 2.2; 3.4 |
| `uplink`, 30 s | 0; 2.9; 19.3 | 0; 1.7; 12.4 |
| `half-split`, 30 s | 89; 8.9; 9.9 | 0; 2.5; 9.0 |
| `lossy`, 15 s | 0; 0.7; 0.6 | 0; 0.8; 1.1 |
| Healthy cores; MB/s; p99 stable ms | 7.8 to 9.1; 65 to 66; 348 to 359 | 6.7 to 7.9; 77 to 79; 496 to 605 |

`cpu-throttle` is worse than in 8c515bd9. 764bbfa1 precedes the [changes to recovery from overload](late-tentative-work.md), and the scenario has not been repeated.

## After the work on the correction

Three alternating 60 s storms on 36 nodes, on a machine that ran nothing else, with seeds 43001 to 43003. All passed the gate.

| Build | Late rows | Required rows, thousands | Worst, s | Correction, s | Healthy cores | MB/s | p99 stable, ms |
|---|---|---|---|---|---|---|---|
| 8c515bd9 | 601; 9,609; 246 | 502; 619; 474 | 24; 36; 19 | 26; 39; 25 | 8.1 to 8.5 | 65 to 66 | 357 to 360 |
| a70f39b5 | 0; 0; 0 | 345; 356; 324 | 1.8; 1.9; 2.5 | 10.9; 11.5; 10.9 | 6.3 to 6.5 | 72 to 75 | 501 to 553 |

The new build has fewer required rows: its run ends sooner, and its placement gives other subscribers a chain. On a shared machine, storms of nearly the same code had 16 to 1,125 late rows.

The 10-minute storm on 300 nodes, at b56fd92d with seed 45001, went from 5,965 late rows to 885 (869 `site_cluster`, 16 `transient_alert`) and from 136 s to 90 s. These are single runs on different seeds.

| Seconds after healing | Nodes' cores | State at the end |
|---|---|---|
| 0 to 20 | 25 to 27 | 87% of the backlog is acknowledged, at up to 830 MB/s. |
| 20 to 40 | 27 | The rest is. 96 of 420 subscriptions are stable. |
| 40 to 70 | 25 to 27 | 336 are. |
| 70 to 90 | 24, falling to 13 | All are. |

The cores are the saturated resource. The nodes used about 2,250 core-seconds, 840 of them for the live load. The operators need 115 for the backlog, so the run is 12 times above that roofline.
[Separate machines](storm-on-separate-machines.md) show the next limit.

Each scale target ran once on 36 nodes, and none gave a result:

| Option | Outcome |
|---|---|
| `--query-count 2000 --heap 1g` | Refused: `a cluster has at most 2000 views` |
| `--streams-per-site 500 --heap 1g` | N994 |
| `--rate 4000000 --heap 2g` | All input was acknowledged, but 8 subscriptions were still not stable 54 s after the load. The verification exceeded the run's time limit. |

## After the fixes of wrong rows and memory

Alternating 60 s storms on 36 nodes, with seeds 52001 to 52003, on a virtual machine that ran nothing else. All passed the gate. The last column is how long its cores waited for their host.
ffc8918b has the [recovered fixes](recovered-work.md) without the operators' tuning, and the fixes of N2001 to N2101. The runs do not separate their costs.

| Build | Late rows | Worst, s | Correction, s | Healthy cores | MB/s | p99 stable, ms | Wait, s |
|---|---|---|---|---|---|---|---|
| 322e186d | 0; 134; 372 | 2.4; 3.5; 4.5 | 15.3; 19.3; 23.8 | 7.1 to 7.9 | 77 to 79 | 617; 554; 1,167 | 10; 23; 508 |
| ffc8918b | 0; 2,758; 182 | 2.2; 27.4; 4.2 | 11.5; 48.5; 13.9 | 6.3 to 6.9 | 71 to 74 | 497; 503; 490 | 5; 840; 127 |

The bad run coincides with the longest wait, but was not traced, so a regression is not ruled out. In all six runs the fullest heap had 240 or 241 MiB after a collection, of 256.
The late rows of 322e186d's second run and ffc8918b's third were all `transient_alert`, due within about 2 s of each other.
