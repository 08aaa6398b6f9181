# Replay yields to late live output

## Problem

After a 60 s storm on a saturated machine, live rows were 4 to 5 s late for 20 s. Lanes that late skip, so many rows came only with the correction.
Replay threads have a quarter of a normal thread's weight, but 12 nodes had up to 96 of them against 12 event loops. A lower priority delays every
garbage collection, which waits for each of those threads.

## Options

| Option | Verdict |
|---|---|
| Throttle the loop's background tasks | One such task starts up to a third of a core-second on other threads. |
| Throttle by the loop's own delay | A node with little live work is never delayed, and goes on taking the cores of those that are. |
| Throttle by the share of a node's fragments that are [busy](late-is-not-absent.md) | Chosen. A consumer of a busy producer is busy too, so all nodes that compete yield together. |

The gate holds stage replay, the recomputation of scans and the admission of sources' backlog. It stays open for a seventh of the time.

## Results

Sky Watch on 12 nodes at 70,000 rows/s, on 8-core virtual machines, single runs.

| 60 s storm, one machine | Late rows | Worst | p99 | Correction |
|---|---|---|---|---|
| Before, with a profiler attached | 231,017 | 47.9 s | 34.7 s | 60 s |
| With the gate, and confirmation that reads no rows | 3,385 | 15.6 s | 2.8 s | 42 s |

The profiler and the cheaper confirmation are part of that difference; they were not measured apart. A faster machine had 37 late rows, and 3.5 s at worst.

The older pacer, which pauses a background thread that had to wait for a core, looked redundant. Without it, a 40 s storm had 7,213, 1,561 and 28,319 late rows on three
machines, against 282, 54,624 and 609 with it. That decides nothing, so it stays.

## The first seconds after healing

What remains is late in the first 2 to 8 s, in all query families, and varies a hundredfold between runs. These did not cure it, in 40 s storms on the same machines:

| Attempt | Late rows |
|---|---|
| None | 647; 1,940; 5,180 |
| A slow start of the transfer to the remote ingest member, halved while the gate is closed | 41,163; 71,448; 2,129 |
| Heaps of 768 MiB instead of 256, against full collections of 300 to 600 ms | 1,454; 9,707; 16,362 |
| G1 instead of the serial collector | 4,099; 5,007 |

With 36 nodes and 400,000 rows/s on a machine that also ran other work, a 60 s storm had 1,783 late rows, all due in the first 5 s after healing. The worst took 27.7 s, and the correction 38 s.
