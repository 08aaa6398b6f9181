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
