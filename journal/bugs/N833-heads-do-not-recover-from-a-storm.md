# N833: heads do not recover from a storm on real processes

Status: fixed for the default placement. [N880](N880-two-query-regions-exhaust-the-heap.md) is what remains.

**Found** by `bench skywatch --scenario storm --nodes-per-region 3 --fault-duration 30s`, at the full load with 256 MiB per node. Each row is three runs on an idle
32-core machine, alternating with 8c515bd9.

| Commit | Warm-up | Healthy cores | Healthy WAN, MB/s | After healing |
|---|---|---|---|---|
| 8c515bd9 | 20 s | 8.1 to 9.3 | 63 to 67 | Gate passed; 506 to 694 late rows, the worst after 15 to 19 s; corrected in 16 to 20 s |
| The first heads | 20 s | about 10 | 78 to 83 | Gate failed; about 360 of 420 subscriptions not stable after 50 s; 3 and 4 nodes out of heap in two runs |
| cc96ea37, with cheaper labels and planning | 8 s | | | 360 to 372 not stable when the runs were ended, 30 to 45 s after healing; one node out of heap in one run |

2de62a48 adds a quota for trailing lanes. With a warm-up of 8 s, and a load that ends 45 s after healing:

| Seed, heap | 8c515bd9: late rows, worst, correction | 2de62a48 | Full collections, old and new |
|---|---|---|---|
| 9221, 256 MiB | 1,009; 21.5 s; 22.4 s | Gate failed; 70,290 late and 171,170 missing rows; 322 subscriptions not stable; two nodes out of heap | 158; 2,225 |
| 9223, 256 MiB | 2,581; 17.2 s; 18.2 s | Gate failed; 78,326 late and 141,263 missing; 360 not stable | 131; 2,297 |
| 9222, 1 GiB | 360; 14.1 s; 15.2 s | Gate passed; 40,919 late; 17.8 s; 65 s, and only after the load had ended | 0; 46 |

No join or session query had a late row in these three runs. The late ones are `beam_health`, `sky_hotspot`, `brightest`, `transient_alert` and at most 20 rows of `site_cluster`.
So a larger heap ends the collapse but not the lateness. With 256 MiB, `AbsenceLabeler.createLabel` is still the most frequent frame of a stalled event loop.

**Cause.** At cc96ea37, six nodes of each run had 75 to 262 full collections and up to 167 to 211 MB live, where the old generation holds 144 MB. In a local run, the nodes with
the heads of `beam_health`, `sky_hotspot` and `brightest` were the six that stalled most. They are ingest members too, so their regions stop committing, and more input is absent.
[Heads](../heads.md#on-real-processes) lists what has been changed.

**Wrong guess.** `StormTest` passed, and was taken as evidence. The simulation charges no CPU for planning and labels, has no heap, and has few streams.

**Fix.** [The live path](../live-path.md) lists the causes, the changes and the figures.

**Tests.** `HealingWorkTest` counts the output that a healing repeats, and `SharedInputTest` the decoded rows and live spans per scan. `BufferMemoryTest` keeps live rows
readable on a congested disk, and `InputProtocolTest` counts duplicate rows. No test measures the heap of a real node.
