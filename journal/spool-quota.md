# How much a blocked replica spools

## Problem

While one region is cut off, the other eleven send 90 MB/s of scan output that no stable lane can read yet. Ten minutes are
54 GB, beside about 40 GB of ingest logs. The heap grew too: each tentative segment kept an index entry of about 130 bytes,
20 times a second for each of dozens of feeds.

## Options

| Option | Verdict |
|---|---|
| Compress | Most of the bytes are random doubles. Not built. |
| Spool nothing | Every short split would recompute all regions, and revisions need recent input. |
| Stop the producers | The tentative lane needs the same segments. |
| Keep a prefix and the recent input, and evict the middle | Chosen. Scan output is a function of the ingest log, so it can be fetched again. |

The quota is per replica, so thin queries keep everything. `sky_hotspot` sends an estimated 60% of the bytes, and is the first
to be recomputed. A standby replica keeps almost nothing, which halves the rest: a 60 s `region-split` had spooled about 2.9 GB at healing.
The simulation's small log files give a quota of 24 KiB, so its random faults cover eviction.

The cost: a revision for backlog that returns while another input stays away cannot improve a span whose other input was evicted.

Adjacent tentative segments that lack the same input are merged into 48 KiB as they spill. That leaves one index entry and one
write per 48 KiB.
