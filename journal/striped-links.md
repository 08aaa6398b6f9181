# A BULK link uses several connections

## Problem

The plan was to announce a larger credit in the handshake. Raw rates between virtual machines, with BBR and the default send buffer of 4 MiB, showed that it would gain nothing:

| Round trip, ms | One connection, MB/s | Eight |
|---|---|---|
| 10 | 165 to 206 | 317 to 354 |
| 66 | 38 | 245 |
| 158 | 12 | 100 |
| 250 | 6 | 48 |

These are tests of 4 s, with the slow start. So a connection moves about 2.6 MB per round trip. A job reads 25 MB from its densest region and returns up to 21 MB, which takes 2 to 4 s each way, and its owner needs the results in order.

## Options

| Option | Verdict |
|---|---|
| `SO_SNDBUF` | The kernel caps it at `wmem_max`, by default 208 KiB, and it turns the automatic tuning off. |
| A connection per concurrent read | Built first (e756a08e). It raises the total rate, but no single job gets faster, and results still had one connection. |
| Further sessions per job, for its output | Not built. Reads, state copies and fetches would each need their own. |
| Stripes below the link | Chosen. Frames already have numbers and are retained, so it needs only a reorder buffer, and a lost stripe is a repeated frame. |

Frames go round robin, since acknowledgements are cumulative and say nothing about single connections. A frame that arrives early is copied once more.

## Measurements

`ScaledStorm` with 23 queries, heaps of 1.5 GiB, shared reads, and a window of 2.6 MB per connection, one seed: **13.0 s** with a connection per read, and **6.6 s** with stripes.

## Backlog leaves the event loop

In [a storm of 300 s on 24 machines](correction-on-separate-machines.md), the busiest primary's loop was at 0.65, and waited for a core for another 0.19, while it sent 160 MB/s. That is about 3 s per GB, most of it TLS and system calls.

| Option | Verdict |
|---|---|
| Both home members send the backlog | Not built. The backup already sends as much to the replay workers, so the region's two loops would have the same total. |
| I/O threads for all connections | Live frames would pay a thread switch each way. |
| A connection moves to an I/O thread once it is known to carry backlog | Chosen. An accepted connection's class is known only after its handshake, so it is registered again. |

The loop takes the threads' events only when it polls its own sockets. Otherwise a steady backlog would keep its queue from ever being empty, and it would never read live data.
Netty forgets a pending write when a channel moves, and the first version hung in its test; a flush now follows the move.

2 GB over one TLS connection on loopback, on a machine at a load of 100, one run each. The receiver also compares the bytes.

| CPU seconds per GB | Sender's loop | Receiver's loop | I/O threads |
|---|---|---|---|
| On the loop | 1.5 | 2.6 | |
| On I/O threads | 0.22 | 0.48 | 0.62 and 0.72 |

The first run was also ten times slower, so contention inflates its figures. The stripes of an ingest backlog also have frames of 64 KiB instead of 16, which was not timed.

## Congestion control

The same connections select BBR where the kernel allows it. By computation, CUBIC moves about 2 MB/s at 230 ms and 0.01% loss. Live links keep the system's default, since BBR's periodic probe of the round trip
cuts the window to four packets for longer than the failure timeout. Neither was measured: every machine so far had BBR as its default.
