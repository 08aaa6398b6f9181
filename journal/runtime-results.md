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
