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
