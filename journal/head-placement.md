# Selections and the placement of heads

## Problem

A head receives rows instead of partial aggregates. Each node that hosts an unselective query needs most of a table, so placement
decides the WAN traffic. The old placement balanced estimated CPU, and put such a query on 30 of 36 nodes.

## Selections

A selection must change neither the output nor the error count of a scan, and stored plans have none.

- Ranges come from the lowered terms, not from the SQL or the plan's expressions. Casts and constants are folded by then, and the
  tier of each conjunct is known. Only the first tier gives ranges: a filter runs it before any conjunct that can fail, so a row
  that it rejects counts no error. `(6 / i > 1 AND x > 2) OR x < 0` therefore gives none.
- A bound is found by bisection over the comparison itself. Code for each pair of types would have had to repeat the rules for
  decimal scales, integers beyond 2^53, signed zeros and NaN.
- Streams are not pruned by name, because each new stream would then need a new session. A condition on the site or stream column
  becomes a range like any other. Only a repair names streams.

## Placement

The figures are the compactly encoded rows of one second of Sky Watch traffic, per node and remote region, on 36 nodes with two
chains. `SkyWatchPlacementTest` counts them. They include 0.4 MB/s for `transient_alert`, as if it had heads too, and no framing.
State is the peak of a family's pipelines over 130 s, which the measured heap confirmed within 3%. CPU is one run with C2.

| Family | Queries | MB/s per node | State, MiB | Cores |
|---|---|---|---|---|
| `beam_health` | 20 | 8.7 | 81 | 0.25 |
| `sky_hotspot` | 30 | 4.7, together with `brightest` | 44 | 0.22 |
| `brightest` | 15 | | 0.3 | 0.05 |

| Option | MB/s | Verdict |
|---|---|---|
| The old placement | 167 | |
| Each group on one node, without a limit | About 30, by subtraction | Rejected. Stable and tentative lanes may hold 112 MiB of a 256 MiB heap. A minute into a split, `beam_health` would need 162. |
| Groups, with a limit on the estimated state | 47.6; 49.3 if the queries are created in a shuffled order | Chosen. `beam_health` takes two nodes per chain, with about 41 MiB each. |

The design also grouped by the columns read. That would give `brightest` its own node, for about 7 MB/s more, although it needs
the rows of `sky_hotspot` and one more small column. Only variable-length columns separate groups now.

Wrong guess: that CPU would limit a group. Memory does, and through the tentative copy rather than the stable state.

## Large groups and ingest members

In the first storms, the six nodes with unselective families were also home members, and their full collections stopped their regions' commits. They now take the
third node of a region, and the regional heads take the members. In one 30 s storm each, with other changes between them, `site_cluster` had 563 late rows before
and 4 after. Pruning and sharing in the engine lowered the estimates to 100 KiB per pane and 0.75 MiB per scan.

## Few readers

A node that reads all regions cost about 0.09 cores in sessions, whatever its number of heads, and one more pass over the log in a correction. Groups by regions and constrained
columns gave 22 such nodes, and a further node for almost each regional join. Selective scans now form one group, and staged queries fill a node by the same rule as other heads.
That leaves at most 200 sessions. The gain in CPU was not measured by itself.

## Limits

- The estimates are constants from one workload, since a query is usually created before its table has rows. A group whose real state is
  much larger reaches a node's memory quota sooner than it did when queries were spread.
- Without statistics, `width_ms < 24` looks as selective as `snr > 9`. Unselective groups with different columns do not share a node.
- Stored placements stay correct, at the first row's traffic, until their queries are replaced or `nodes regroup` moves them.
- If `beam_health`'s queries shared their panes, one node per chain would hold them and save 17 MB/s.
