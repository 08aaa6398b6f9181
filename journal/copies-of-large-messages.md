# Copies of large messages

## Problem

The 256 MiB nodes of `StreamLimitTest` and `RequestMemoryTest` once ran out of heap on a busy machine. Pinning a test and a busy loop to one
core showed why, in the live heap after each full collection. The `OutOfMemoryError` itself did not recur in 16 such runs.

| Cause | Size |
|---|---|
| The status of 65,536 streams is over 20 MB of JSON, and is sent twice: by the ingest member, and to the client. Encoding, sending and receiving each copied it, twice into one array. | 130 MB of byte arrays in a live heap of 164 MB |
| On a slow machine the call times out and is repeated, while the first response is still queued. No budget counted that response. | Up to 208 MB live, of which the old generation holds 144 |
| `GET /v1/status` built its text in a growing buffer, a string and an array before it reserved memory. | |
| Jackson decodes a string through character segments and a builder. | 32 MB each for a script of 16 MiB with one character outside Latin-1, before any budget applies |

## Options

`StreamLimitTest` on half of one core, three runs each, beside three of 8c515bd9:

| | Full collections | Largest live heap, MB |
|---|---|---|
| 8c515bd9 | 17 to 28 | 205 to 208 |
| Bodies are encoded into chunks and decoded from them | 4 to 10 | 154 to 157 |
| Also: a response of over 1 MiB is compressed, decoded statuses share their constant strings, and HTTP streams the status | 0 | |

The last row is built. Chunks alone left the sender's and the receiver's copy, for each repetition of the call. `LongText` sends a script as an
array of parts, which are joined in one allocation.

A first test counted the bytes that a call allocates. That was the wrong measure: most of them are garbage at once, and the ratio fell only from 8.8 to 6.2.
`SessionRpcTest` measures the live heap during decoding instead: 3.4 times the response before, 2.4 with chunks, and under 0.6 now.

## What remains

The budgets of a node are still separate, and add up to more than its heap (K23).

## Buffers of ordinary messages

In a healthy run on 36 nodes, the batch and wire classes and the feeds took 1.3 cores and allocated 1.3 GB/s. The MB/s below are from that storm's profile before the
change, and the bytes per input row from a throwaway loop over Sky Watch batches with C1. No storm has measured the changes by themselves.

| Allocation | MB/s | Change | Bytes per row |
|---|---|---|---|
| `FrameWriter` regrew its body for each frame over 64 KiB | 190 | Four spare buffers per thread | |
| `Link` copied each part of a message into a growing array | 90 | A part that fills most of its frame is shared | |
| `encodeCompactly` guessed a size, grew and copied | 140 | A reused buffer for small batches | 31 to 15 |
| Placeholders of unselected columns | 30 to 140 | Shared arrays of zeros | 6 to 0 |
| `Batch.concatenate` built the times twice | 35 | Once | 69 to 61 |

The loops were left: with C1, encoding takes about 6 ns per value and decoding 4. A loop per column type would save perhaps a fifth of that.
