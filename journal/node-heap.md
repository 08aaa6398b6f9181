# A node's heap of 256 MiB

## Problem

300 pre-touched heaps take 75 GiB, although over half of the nodes are idle. Without pre-touching, and with a young generation of
51 MiB, an ingest member's log showed two other problems. The figures are from single runs on a saturated virtual machine.

- A young collection took 30 to 200 ms until the old generation had been filled once, and 5 ms afterwards. The difference is page
  faults, which the hypervisor makes slow.
- Each collection promoted 6 MiB, so a full collection of over 100 ms came twice a minute. A commit needs three members and most
  queries need all regions, so some pause would delay about a tenth of all boundaries.

## Options

| Option | Result |
|---|---|
| A young generation of 7/16 of the heap, with survivor spaces of 22 MiB | Caches, live history and open panes die young. The heap after a collection stays near 42 MiB. Full collections in a run of under a minute fell from 48 to 9. Chosen. |
| Pre-touch on a background thread, once a node runs or reads a scan | Young collections take 5 to 27 ms under load. A restart no longer waits for the pages. Chosen. |
| Raise the threshold of code cache collections | Removed 73 full collections of 190 ms on average. Chosen. |

The price is memory: 300 nodes take 56 to 61 GiB instead of 40, because idle nodes fill their larger young generations too.

## Failed

At first the pre-touching ran at full speed. About 90 nodes did so at the moment of deployment, and in that run ingest members went
silent for 2 s and were replaced, two of them by a node in a distant region. That raised the median latency from about 270 to 380 ms
for good, because nothing replaced a far member. The thread now pauses for four fifths of the time, and a primary replaces a far
member when a near one answers.

## Deployed nodes

`australis node` had none of these options, and paused for full collections of 200 to 490 ms. Each systemd unit also took half of the
host's memory, however many shared it. `NodeJvmOptions` now defines the options for both ways of starting a node.

| Option | Result |
|---|---|
| Write the options into the unit | Misses other supervisors, and `init` does not know the host's memory. |
| An argument file that the launcher and the local cluster read | Cannot compute the heap and the young generation. |
| The launcher runs `node --print-jvm-options` first | Chosen. It adds about 1 s to a start on a busy machine. |

A user's `-Xmx` is passed to that first JVM, since a smaller heap than the computed `-Xms` would not start. The young generation stops
growing at 896 MiB. The pauses of deployed nodes have not been measured again.

## The old generation of a node with heads

Once live data exceeds the old generation, the serial collector makes only full collections. At 7/16 young that limit was 144 MiB, which nodes with large groups passed after healing.
Each cell is one 30 s storm on 36 nodes and an idle 32-core machine, with and without `BackgroundPacer`, alternately. Each row has its own seed.

| Collector | Full collections | Correction | Late rows | Healthy cores |
|---|---|---|---|---|
| Serial, 112 MiB young | 142; 125 | Under 15 s; 14.0 s | Not verified in time; 2 | 7.3; 7.1 |
| Serial, 72 MiB young | 90; 103 | 12.7 s; 13.5 s | 145; 0 | 7.2; 7.1 |
| The same with `--query-regions r01,r07` | 741; 669 | Not within 25 s | | 7.1; 6.8 |
| G1, with `--query-regions r01,r07` | 387; 318 | Not within 25 s | | 6.9; 7.2 |

The young generation is now 9/32. G1 did not end the collapse, so it was not adopted. The pacer made no difference beyond the noise, and is deleted.
