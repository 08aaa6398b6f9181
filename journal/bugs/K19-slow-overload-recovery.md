# K19: an overload outlasts its cause

Status: open

- **Found by** an earlier benchmark or review of the project.
- **Symptom.** On 300 nodes on one machine, `restart-all` recovered in 67 s, with 212,364 late rows. An overload of unknown cause lasted through a 10-minute storm.
- **Cause.** See [overload-on-300-nodes](../overload-on-300-nodes.md) and [ten-minute-split](../ten-minute-split.md).
- **Measured.** On 9 nodes with spare cores, no row is late after a restart of all nodes ([K35](K35-late-rows-after-restart.md)). In `soak 8 1 --overload 90`, a restart took 384 s
  to recover, against 349 s, and a stable frontier stood still for 66 s. In a trace of that seed the host was saturated throughout, at first mostly by tentative lanes.
- **Fix.** That seed now [recovers in time](../late-tentative-work.md). Real processes were not measured again.
- **Test.** Two tests of `OverloadLatenessTest` are expected to fail.

## Cost of the fixes since cc10a336

Alternating runs of `bench skywatch --scenario restart-all --warmup 20s --retention 2m --seed 640272`, with 300 nodes on 32 otherwise idle virtual cores.
The recovery saturates them. Every run passed its gate and had no untrue row. The cost was not traced to a fix.

| | Late rows | Worst, s | Correction, s | Cores before the fault |
|---|---|---|---|---|
| cc10a336 | 342,405; 159,907; 225,222 | 64; 52; 56 | 69; 54; 61 | 15.9; 10.4; 11.1 |
| bac05b94 | 500,257; 623,267; 612,010 | 92; 105; 92 | 104; 121; 104 | 12.7; 12.8; 12.7 |
