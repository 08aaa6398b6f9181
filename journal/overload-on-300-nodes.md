# Overloads on 300 nodes

## Problem

The simulation and small clusters showed recovery from overloads. On 300 nodes on one machine all nodes share 32 cores, so waste on any
node takes CPU time from the ingest members. These runs show what each stage of the [runtime's replacement](runtime-replacement.md) did there.

```sh
./australis bench skywatch --scenario hot-key --warmup 16 --recovery-timeout 60 --seed 202
./australis bench skywatch --ramp 0 --warmup 35 --duration 10 --seed 204     # a cold start
```

The machine was virtual and otherwise idle, with 32 threads and 125 GB. The runs took 70 to 97 GB and 85 s of set-up. Warm-ups were 12 to 30 s, and
seeds differ between commits. Most runs that had not recovered at their timeout were stopped, and have no gate. Scan rows are the sum of
`australis_step_rows_total{fragment="scan"}`.

| Commit | Healthy cores; scan rows/s | `hot-key` | `cpu-throttle` | `disk-stall` | Cold start |
|---|---|---|---|---|---|
| 99a809e | 14.4; 70 M | 28.6 s, with a bound of 7 | Collapse, already in the ramp, while the host took CPU time | Collapse; one node exited | Collapse in 3 of 3 |
| 960602c | 17; 130 M | Not within 35 s | | Not within 35 s | Not within 45 s |
| 84c20b4 | 17.8; 130 M | 26.2 s, with a bound of 8.1 | | Not within 35 s | Not within 45 s |
| d577a0d | 17 to 18; 130 M | Two runs are void: the host took 500 CPU-seconds | Not within 45 s, twice, but the backlog shrank | | 26 s; not within 40 s |
| 52c1ada | 14 to 15; 65 M | The harness failed to decode a JSON message | Not within 65 s | Not within 50 s | |
| f0b5722 | 14.5 to 15.3; 65 M | 14.6 s, with a bound of 6.9 | Not within 65 s | 9.6 and 9.9 s, with a bound of 15 | Not within 55 s |
| f7116ba | | | | Not within 35 s; the host took 487 CPU-seconds, from the start | Not within 55 s |

Both runs of `disk-stall` at f0b5722 passed the gate, at the healthy work per row. One had 4 late rows, all in the ramp. The other had 16,531,
most in a start that took 30 s, and the last 5 s after the stall. `restart-all` was not stable within 70 s at f0b5722 or f7116ba.

## Bottlenecks

- At 99a809e commits starved. After a stall had ended, 1,150 of the 1,200 segments per second stayed unacknowledged, and both home
  members ran every scan. A member got 0.3 to 0.7 cores, since the kernel shares by runnable thread.
- From 960602c on, every scan also ran twice when healthy. That cost 3.4 of the 15 spare cores.
- A stalled disk blocked the members' event loops in reads. WAN traffic fell to 6 MB/s or less, and there was no tentative output.
- At d577a0d recovery was serial. Commits ran at 1.6 times the input rate, and the stages' stable lanes at a tenth of it until the scans were stable.
- At f0b5722, scans recompute 20 to 50 M rows/s on the loops that commit the backlog. After `cpu-throttle` it shrinks by 500 segments/s, against
  7,000 after `disk-stall`. After `restart-all` it does not shrink.
- In `hot-key` no work is repeated, but the hot joins' workers fill the machine, and so delay every other query.

## Wrong guesses

- About 300 stalls in decoding catalog entries looked like catalog churn. They were one per node, at its start.
- The nodes' 25 cores seemed to leave 4 idle. No run got much further, so the bound's spare cores are probably too many.

## The ramp

`--ramp` stays at 10 s by default. A cold start has late and tentative rows, so every scenario would fail on its first seconds.
