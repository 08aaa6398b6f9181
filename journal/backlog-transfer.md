# An ingest backlog is compressed, striped, and yields to live segments

## Problem

After a split of 10 minutes, a region has 0.7 to 1 GB to commit to its remote member. Between real machines that took 26 to 78 s, at 25 to 32 MB/s
on one connection, and no output is stable before it ends. One connection has 4 MiB of credit, which is 28 MB/s at a round trip of 150 ms; TCP's
own window is a second limit. The primary also read the backlog from its disk on the event loop, 4 MiB per task, and sent it whether or not the backup's
disk kept up.

## Decision

While a backup lacks more than one connection's credit, `BacklogTransfer` sends the log in blocks of 256 KiB, round robin over up to 8
connections. The backup restores their order, so it appends exactly the sequence that one stream would have given it. A lost connection starts a new round.
`Append` resumes only after every block is acknowledged. So the [model](ingest-model.md), which has one ordered stream per round, still applies.

| Change | Test in `BacklogTransferTest`: 20 MB over flows of 1 MB/s | At 99a809e |
|---|---|---|
| One more connection per heartbeat | `stripesABacklogOverSeveralFlows` | Not within 7 s; one flow needs 20 s |
| Their number halves while the primary's heartbeats are queued for over 50 ms, since 8 flows would leave live data a ninth of a shared link | `opensNoMoreFlowsWhileLiveFramesAreQueued` | One flow |
| LZ4, with a checksum of the uncompressed bytes | `compressesABacklog` | 24 MB on the WAN; now under 13 |
| At most 32 MiB, or 1/16 of the heap, are unsynced. That bounds the reordering, and the backup's write queue | `sendsABoundedWindowToAMemberThatDoesNotSync` | All 47 MB were sent |
| Entries are prefetched on the storage's thread | | |

## Compression

Blocks of encoded segments, in thread CPU time, best of four passes. The second data set is synthetic: a time, a price and a URL.

| Library | Sky Watch: size, compression, decompression | Request log |
|---|---|---|
| **lz4-java, pure Java** | 100.4%, 1,679 MB/s, 4,868 MB/s | 42%, 387 MB/s, 1,042 MB/s |
| aircompressor's Zstandard | 96.4%, 269 MB/s, 633 MB/s | 32%, 156 MB/s, 682 MB/s |
| `Deflater`, level 1 | 96.0%, 37 MB/s, 251 MB/s | 33%, 119 MB/s, 378 MB/s |

**Compression gains nothing on Sky Watch**, whose rows are mostly random doubles. LZ4 is chosen because it then costs only 0.8 core-seconds per GB,
and more than halves text. It was already in the distribution, through Kafka's client.

## Real processes

Two regions of two nodes with 1 GiB heaps, an emulated link of 1 Gbit/s and 150 ms, and 566 MB of encoded Sky Watch rows logged during a split, with no query. The time is from
healing to the last acknowledgement. The roofline is 4.5 s. **The machine was saturated by other work**, with a load of about 100 on 32 threads.

| Version | Seconds |
|---|---|
| 99a809e | 20.9, 23.2, 21.8 |
| Striped | 9.6, 9.2 with a profiler, 7.2 |

So the gain on this input is that of striping alone. In one profiled run the primary used 4.7 core-seconds and the remote member 8.7, with the profiler and the JIT compiler. LZ4 was
the hottest Java code on both; the others were copies of bytes. What takes the
remaining 3 to 5 s was not separated: reconnecting, opening the stripes, further passes, and waiting for a CPU. At 100 Mbit/s and 40 ms, 94 MB took 8.1 s, for a roofline of 7.5 s.

## Does a backlog delay live segments?

After the [commit window](commit-path.md) was damped, one short split had far more late rows. The window cannot have caused that directly: a cut-off region has
logged its input as live segments, so the window does not apply. But the question found a real delay, on members with a tenth of the
CPU speed (`IngestCommitPathTest.backlogDelaysNoLiveRowAtAHomeMemberWithASlowCpu`). The worst delay of a live row at a home member, after 45 s:

| Version | The source was cut off | The region was cut off |
|---|---|---|
| 99a809e | 815 ms | 248 ms |
| First transfer, which handled its window in one task | 842 ms | 856 ms |
| One task admits 64 KiB instead of 1 MiB, or sends one block | 77 ms | 333 ms |

A loop polls its sockets only when it has run all events of the last poll, and runs tasks after each 10 ms of them. So a long task is multiplied by
the number of those slices. The 333 ms are a single delay of both home members at the commit. It was not profiled; the likely cause is the test's 900 files of 16 KiB, and the
test cuts the region off for 20 s.

## Not done

A source's own backlog still reaches the remote member on one connection, within the commit window. The history of a new member is neither
striped nor compressed.
