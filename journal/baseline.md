# The baseline

The tag `baseline` is commit e8327290339e3c0ca8fa46cb330c0fd74067c635. Later versions are measured against it.

The machine is virtual, with 32 AMD EPYC threads and 128 GiB. The commands are in [docs/benchmark.md](../docs/benchmark.md).
`region-split` ran on this commit, and `restarts` on its parent, 296507d, which differs only in how backlog is paced. Each
ran once. Both passed the gate, and all 30 `transient_alert` queries ran as 8 stages on separate nodes.

| Figure | `region-split` | `restarts` | Goal |
|---|---|---|---|
| `max_latency_ms` | 2,392 | 2,380 | max_delay |
| `freshness_violation_count` | 0 | 0 | 0 |
| `required_row_count` | 1,918,754 | 1,996,658 |  |
| `p99_latency_ms` | 721 | 1,595 | 500 |
| `scattered_p99_latency_ms` | 835 | 1,807 |  |
| `healthy_p99_stable_latency_ms` | 313 | 329 | 300 |
| `healthy_tentative_span_count` | 0 | 0 | 0 |
| `correction_seconds` | 26.2 | 0.556 | 15 for a region split |
| `unaffected_stable_seconds` | 3.31 | n/a | 5 |
| `stall_notification_seconds` | 0.465 | n/a | max_delay |
| `stalled_query_seconds` | 240 | 0 |  |
| `tentative_precision` | 0.999 | 1 |  |
| `tentative_recall` | 0.918 | 1 |  |
| `healthy_p99_acknowledgement_ms` | 67.6 | 71.2 |  |
| `healthy_cpu_cores` | 9.43 | 9.92 | 4 |
| `heap_limit_mib` | 512 | 512 | 256 |
| `healthy_max_heap_after_gc_mib` | 355 | 276 |  |
| `fault_max_heap_after_gc_mib` | 358 | 485 | flat |
| `healthy_wan_megabytes_per_second` | 92.1 | 91.7 |  |
| `wan_bytes` | 14,713,337,345 | 15,839,962,175 |  |
| `peak_disk_bytes` | 13,217,334,339 | 10,195,060,843 |  |

## The runs that led to it

All are `region-split` with a 60 s split and 512 MiB heaps. Each passed the gate.

| Commit | Seed | Load before the split | Late rows | Worst latency | Correction | Healthy CPU |
|---|---|---|---|---|---|---|
| d15bbc3 | 1 | 10 s | 0 | 2.40 s | 11.0 s | 12.2 cores, still cold |
| e404869 | 4127 | 70 s | 296 | 2.40 s, of a 1 s query | 15.3 s | 9.3 |
| 296507d | 4127 | 70 s | 9,240 | 12.7 s | 34.6 s | 11.3 |
| e832729, the baseline | 4127 | 70 s | 0 | 2.39 s | 26.2 s | 9.4 |

The third run's healthy CPU and verification time were 20% and 60% higher than the second's, so the host was probably
busier. It also had a larger young generation and several steps per turn, and which of these hurt is not known. It showed
that nothing protected live input from the recomputation. The baseline pauses the recomputation while live input arrives
120 ms later than usual, and an isolated replica fetches one input at a time. That trades correction time for freshness.
The margin for the 1 s queries is thin, and one run does not show that it always holds.

## Misses

| Goal | Figure | Cause, as far as known |
|---|---|---|
| Correction in 15 s | 26.2 s | The healed region's two members commit, recompute and scan on two busy loops; see [scans-on-demand.md](scans-on-demand.md). |
| p99 of 500 ms in a split, 300 ms when healthy | 721 and 313 ms | Not profiled. A chain opposite a subscriber or a site costs up to 250 ms of network alone. |
| 4 cores | 9.4 | The fixed cost per boundary; see [cold-start-and-overload.md](cold-start-and-overload.md). |
| 256 MiB of heap | 512 MiB | Full collections during the correction; see the same entry. |
