# Independent check of the promises

## Problem

The simulation and the Sky Watch gate were written with the engine, and the simulation takes its expected rows from the
engine. `bench faults` ([manual](../docs/history-checker.md)) was written from the design, the interface and the user docs,
before its author had read the engine's source.

## What the documents promise

| Promise | Check |
|---|---|
| Stable output depends only on the SQL and the input, whatever the placement, parallelism or fault. Equal rows count separately. | `STABLE_OUTPUT` |
| It is ordered by result time and values, contiguous, never retracted, skipped or repeated, and ends when the streams close. | `STABLE_OUTPUT` |
| A subscriber resumes at any node from its last stable `to`. The record survives a restart of all nodes. | `STABLE_OUTPUT`, over HTTP and in the replay |
| An acknowledged row survives while one replica of each stage does. An identical resend is acknowledged. | `STABLE_OUTPUT`, `ACKNOWLEDGEMENT` |
| A tentative span is undone before it is replaced, the replacement follows at once, and newer spans stay valid. | `UNDO_PROTOCOL` |
| A tentative row is true for a subset of the input. | `TENTATIVE_TRUTH` |
| Tentative output names what is missing. | `MISSING_INPUT` |
| Rows over reachable input arrive within `max_delay`, also during a correction. | `FRESHNESS` |
| Jitter causes no tentative output. A query that reads nothing from a failed part is stable within 5 s. | `ISOLATION` |
| A correction takes 15 s after a region split, and otherwise 30 s. | `CORRECTION` |
| `stalled` or `tentative` is reported within `max_delay`. There is an event every second. | `STATUS` |
| Queries do not wait for a paused stream. | `ISOLATION` and `CORRECTION`, with a site that is always paused |
| A subscriber that stops reading delays no one and misses nothing. | The time bounds of the others; `STABLE_OUTPUT` |
| A query can be created and dropped under load. From its `start` it has the rows that it would have over all input. | `ADMINISTRATION`, `STABLE_OUTPUT` |
| Bad input gets position and cause, and stops no node. Listeners are on loopback and need the token. | Separate requests, below; `NODE_SURVIVAL` |

Not checked here: resuming a paused stream, retention of a record, restarts of a source, replacement of a replica after 60 s, power loss, row
ids, server-sent events, outer joins, `DOUBLE` values, and the freshness of tentative rows that are not in the final result.

## Checking 720 million rows

The first checker regenerated the whole input as objects after the run, and kept every event. For 30 minutes at 400,000
rows/s in 12 regions that is, by calculation, 35 GB of input rows and about 40 million result rows.

| Option | Verdict |
|---|---|
| Spill events to disk, regenerate the input from the seed, check afterwards | Not built. It needs an event format, regenerates 720 million rows after the run, and says nothing for 30 minutes. |
| Compare digests of stable output | Not built. It names no row, and cannot check tentative rows or latency. |
| Check during the run, from a summary of the input | Chosen. |

Eleven queries read 400 rows/s at any rate, and the twelfth needs one total per site and second. `InputLog` keeps only
these, about 2 MB per minute. `QueryOracle` evaluates one second at a time and caches 128 of them. It doubles its
lookback while a session could have begun earlier; the test compares it with one evaluation over the whole input. The checks
run 3 s behind the sources, so a fault without an end time is known to cover all checked times.

Changes to the checks: the total now sums every integer column instead of the id alone, and the placement is read before each
fault instead of once. After a missed correction the run waits 90 s and ends, where it used to inject the next fault after 30 s:
uncorrected input is neither trimmed nor released by its source.

For the input of a 30-minute run, `InputLog` measured 59 MB, and one thread evaluated all 2.65 million result rows in 8.2 s,
as the final replay requires.

## Runs on 36 nodes

Both have 12 regions of 3 nodes and 400,000 rows/s, at raised priority on 32 threads that builds and simulations also used.

| Seed, `--duration`, `--retention` | Input rows | Faults | Violations | Worst latency | Worst correction | Worst generator delay | Nodes' data | Verdict after the load |
|---|---|---|---|---|---|---|---|---|
| 11, `150s`, `1m` | 70,972,328 | 9 | 12 of `STATUS`, all false | 2.41 s | 3.43 s | 0.06 s | 2.5 GB at 2 min, 1.9 GB at the end | 11 s |
| 12, `170s`, `2m` | 76,413,974 | 11 | 0 | 2.41 s | 6.41 s | 0.54 s | 4.0 GB at 3 min | 16 s |

In a 20 s sample of seed 11 the checker's process used 0.85 cores: about 0.12 for the checks, 0.08 for the load generator, and
most of the rest for its 35 clients. Its live heap was 474 MB, but ZGC let the process grow to 14 GB. With a soft heap
limit of 4 GiB it reached 5.7 GB in seed 12.

**The false violations.** A `KILL_ALL` ends when the last node listens, and the check refused `stable` until then. The
regional query's own nodes were back sooner: it was `stable` 0.65 s before that end, with output 0.12 s behind its input.
Ending the requirement when the restart begins would have hidden the `stable` state with old output that seed 5 found. So
`stable` is now accepted there only if the stable output is within `max_delay` of the input. Three checks were added for seed 12:

- No `stable` status arrives while the stable output is more than `max_delay` plus one window behind, with or without a fault.
- The state is not `stalled` while a site is reachable.
- Freshness applies across a partial split, since a relay connects the two regions.

## Runs on 9 nodes

All have 3 regions of 3 nodes and 10,000 rows/s, at the lowest priority on 8 cores that benchmarks and builds also used.
Seeds 1 to 5 ran on earlier commits than seeds 6 and 7.

| Seed | Input rows | Faults | Safety violations | Freshness | Isolation | Correction | Status | Worst latency | Worst correction |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 574,262 | 3 | 0 | 53 | 0 | 0 | 0 | 6.7 s | 2.4 s |
| 2 | 1,936,067 | 9 | 0 | 1,389 | 39 | 0 | 2 | 36.0 s | 8.9 s |
| 3 | 2,096,980 | 10 | 0 | 808 | 0 | 0 | 0 | 25.1 s | 27.1 s |
| 4 | 2,114,844 | 12 | 0 | 474 | 3 | 0 | 0 | 14.9 s | 15.8 s |
| 5 | 1,946,889 | 11 | 0 | 178 | 2 | 0 | 4 | 13.9 s | 9.5 s |
| 6 | 1,616,390 | 4 | 0 | 2,479 | 5 | 33 | 0 | 52.1 s | 53.8 s |
| 7 | 1,080,716 | 5 | 0 | 9 | 0 | 0 | 2 | 4.5 s | 6.9 s |

**No run passed its time bounds, and none had an idle machine throughout.** Most violations coincide with saturated cores
and with event-loop stalls in the nodes' logs. The cores were half idle for the first 85 s of seed 5, and its five faults in that time made
no row late. Seed 7 had spare cores except during restarts; its late rows all follow a `KILL_ALL`.

## Findings

| Finding | Evidence | State |
|---|---|---|
| A site that joined a region without a fence was not named in `missing` when the region was cut off. A stage fixed the names when it created the channel. | The tightened `Stall` invariant, random seeds 7 and 30 | Fixed |
| In a one-way split of another region, a regional query is stable only after 5.5 s. Its ingest primary proposed to replace the remote member after about 5 s instead of 2 s. The likely cause is that it still hears that member's heartbeats. | Seed 5 at 21.7 s, with idle cores; seed 6 | The primary now also counts missing acknowledgements. Tested in simulation only. |
| While all nodes restart, a subscriber goes from `stalled` to `stable` and then to `tentative`. In seed 5 it was `stable` for 100 ms, 20 s behind. | Seeds 5 and 7 | Open |
| After all nodes restart, rows sent once every node listens are late. Nine cold JVMs saturate the 8 cores then. | Seeds 3 to 7 | Open |
| In a one-way split, a stage in the cut-off region used a version that lacked its own region's rows, which came after 4.4 s. | Seed 2 at 119.6 s | Not seen in seed 5 |
| When a region dies, healthy regions that had their remote ingest member there hold rows until the deadline. The set change stalls loops for 200 to 500 ms at about that moment, which exceeds the 300 ms of slack. | Seeds 1 and 4, on busy cores | Not seen in seed 7 |
| A region that is split about 10 s after it returned from erasure delivers its own rows late. Its ingest members had only just moved back. The checker does not model their placement, so it may demand too much here. | Seed 5 at 178.9 s | Undecided |

One fault of the checker: under load the status omitted some replicas, so a query with none listed counted as always
reachable (seeds 1 to 3). It now waits for a status from every node.

## On the baseline

`bench faults --seed 8` on the [baseline](baseline.md), with 24 otherwise idle cores: 1,988,265 input rows, 13 faults
including a restart of all nodes and an erased region, and no violation of any check. The worst latency was 2.43 s and the
worst correction 1.59 s. The earlier seeds were not run again, so the open findings above stand.

## The first long run on 36 nodes

`bench faults --regions 12 --nodes-per-region 3 --rate 400000 --duration 30m --seed 8191` on 7679401, beside builds and tests. It was
stopped after 9 minutes and 35 faults, since it had already failed, so the final replay did not run. The running checks reported no
wrong, lost or repeated stable row. They print the first violation of each check and fault:

| Check | Fault | Finding |
|---|---|---|
| `FRESHNESS` | Two restarts of all nodes | Rows sent in the first second came after 3.11 and 3.18 s. The machine's CPU was 90 to 94% busy with 36 cold JVMs. |
| `MISSING_INPUT` | The same two, and a query created before a pause | A tentative span lacked rows of a site that it did not name as absent. |

Two complete runs of 4 minutes followed, also beside the test suite. Commit 7d56f00, between them, fixes the
[reuse of missing lists](tentative-versions.md). Every late row followed a restart of all nodes, and no other check failed.

| Commit | Seed | Input rows | Faults | `MISSING_INPUT` | `FRESHNESS` | Worst latency |
|---|---|---|---|---|---|---|
| 7404804 | 6421 | 101,936,063 | 18 | 127 | 300 | 5.4 s |
| ac68af9 | 8191 | 104,619,603 | 16 | 0 | 154 | 4.3 s |

## Bad input

About 30 bad statements, 25 bad HTTP bodies and paths, 9 bad files and 17 bad handshakes and frames went to a cluster of two nodes. No node
stopped. Statements, rows and files got a position and a cause. A malformed frame closes its connection, and the log names
the byte and the cause. All six listeners were on 127.0.0.1, and the HTTP and binary ports refused a wrong token. The token
check of the emulator's control port was only read in the source; its SOCKS5 ports take no token.

Two small defects remain. A UTF-16 file is reported as a header without the columns, not as a wrong encoding. A frame with
an excessive length closes the connection without a warning in the log.

## Review of changed tests

| Change | Verdict | Now |
|---|---|---|
| `QueryVerifier` compared the merged values of partial states | Too loose: two `DISTINCT` sets of equal size, or two averages of different counts, were equal. | Bytes are compared unless a call is `DISTINCT`. Such states are also merged with the expected ones, which tells the sets apart. |
| `Stall` tracks each source, and excuses input that is still arriving | Sound, but any non-empty `missing` passed. | The status must name the source or a fragment. This found the first defect above. |
| `Stall` demanded nothing while no other input was reachable | Too loose: `stable` passed. | Only the name is excused. |
| `Stall` restarted its timeout at any output after `stalled` | Too loose: the system could excuse itself. | Only after a process has resumed or restarted. |
| `Freshness`: the slide of the hopping window, queued frames on a slow link, a query created with a backlog | Sound, judged by reading. | Unchanged. It also excuses a node for 5 s after a restart or pause, which the promise does not state; `bench faults` has no such allowance. |
| Round trips of at most 140 ms | Sound for a 1 s bound, which the planner may refuse, but no random seed had the ring's 250 ms. | Seeds without a 1 s bound scale to 250 ms. |
| `URLEncoder` is exempt from the `java.net` rule | Sound, since it does no I/O. The pattern also exempted the unused `URLDecoder`. | Exactly `URLEncoder`. |

## After the first release

A model that wrote none of the fixes since b29907f listed what they promise, and checked them through the command line and HTTP.
The machine was saturated, with a load average of 30 to 120 on 32 cores, so no latency below is a result. Each case ran once per commit.

### Promises and their tests

| Promise | Test | Limit of the fix |
|---|---|---|
| Input beyond `max_clock_skew` is refused; no one stream moves retention or `latest` | `ClockSkewTest`, `ClockSkewCommandTest` | A replacement or new stream starts ahead if its query reads only such streams, or one was closed ahead. |
| Only complete, committed input is stable | `LaneTest` | Tested in one lane, not on a cluster. |
| Damage is told from a torn tail; an unknown format changes nothing | `RecordFileRecoveryTest`, `DamagedVoterTest`, `DamagedMemberTest`, `UnreadableFormatTest` | Not for the last record of a file of b29907f. A deleted or zeroed ingest chunk is [detected since](lost-files.md). |
| A restored voter loses no commit; copies chain a hash; reads are linearizable | `VoterRollbackTest`, `CatalogForkTest` | After 1 s without a majority, `SHOW` uses the node's copy. A fork older than 4,096 versions is overwritten. |
| Data of a failed fsync is written again | `…AfterAFailedSyncSurvive…` in `CompactingLogTest`, `DamagedMemberTest`, `DamagedFeedTest`, `DamagedSpoolTest` | Simulated disks only. |
| A damaged block alone is fetched; a scrub finds it | `DamagedRecordTest`, `DamagedFeedTest` | The scrub reads through the page cache. Ingest logs were [added since](lost-files.md). |
| An escaped exception stops the process | `FatalErrorTest` | |
| A removed node can do nothing | `RemovedNodeTest` | All bridges are off until it has left `cluster.yaml`. |
| A paused site's agent waits, and keeps the abandoned rows | `PausedSiteTest` | |
| After a restore the cluster says what it has, and names holes | `RestoredClusterTest` | A running `--follow` agent does not fill its hole; it needs a restart with `--resume`. |
| One `new` alert per transient | `AlertToleranceTest`, `test_cookbook.py` | |
| Python's alert state outlives a replacement | `test_replacement.py` | |
| The state topic is as durable as the output | `PublishStateTest` | |
| The right value or an error | `InputCasesTest`, `ConversionTest`, `WideDecimalTest`, `PrecedenceTest` | Stored plans keep their wrong results until they are replaced. |
| A member whose fsync hangs is replaced | `IngestHungDiskTest` | |
| A failed query is shown, and releases its input | `QueryFailureTest.failedQueryIsShownAndReleasesItsInput` | |
| Output comes in chunks; a failed query resumes or is replaced with no gap | `QueryFailureTest`, `MemoryQuotaTest` | See the second finding. Rows of one timestamp cannot be divided. |
| No request exhausts a node | `RequestMemoryTest` | |
| A lost record is recomputed, or is an error | `RecordLossTest` | Not that of a replaced version or dropped query. |
| `stalled` within `max_delay` if sources are silent or disks full | `SilentInputTest` | |
| Large catalog values depose no leader | `LargeValueTest` | |
| A source continues after resending trimmed rows | `TrimmedResendTest`, `TrimmedResendCommandTest` | If the rows cannot be compared, `ingest` sends the rest but exits with 1. |

### Runs

| Case | Commit | Result |
|---|---|---|
| `bench faults --seed 880417 --rate 3000 --duration 5m`: 13 faults of all ten kinds | 4876666 | 3,006,862 stable and 2,118,329 tentative rows; none wrong, lost, repeated or retracted. It failed 1,061 `FRESHNESS` and 24 `CORRECTION` checks, all after the two `KILL_ALL`s, at 99% CPU. |
| A join exceeds its quota; `RESUME` with a 1 GiB heap | b66d8f3 | All 70,000 rows, and equal digests. |
| The same failure, then `CREATE OR REPLACE` | b66d8f3, 4876666 | **Failed**; see below. |
| Both replicas of the first stage, or of the last, are erased | b66d8f3 | An old and a new subscriber get all 50 windows. |
| A bit flips in other blocks of both records, and in a voter's log | b66d8f3, 4876666 | All 108,000 rows in each region. Both blocks are repaired, and the voter rejoins. |
| Version 99 in a voter's log, an ingest chunk or a checkpoint | 4876666 | The node refuses to start, and no file changes. |
| A row or boundary in 2072 | b66d8f3 | Refused with both times. The stream and `latest` are unaffected. |
| A paused site's agent is killed twice | b66d8f3, 4876666 | Each of 1,500 rows is in the record or in the abandoned file, once. |
| All nodes are restored from a copy that is 26 s old | b66d8f3, 4876666 | `status` names the hole. After `--resume`, an old and a new subscriber have all 1,500 rows. |
| All nodes are killed twice under load | b66d8f3, 4876666 | All 1,500 rows. |
| HTTP sources of 600 streams resend through a 30 s split | 4876666 | All 250 requests are acknowledged, the counts are exact, and no node exits. |
| All sources are silent for 15 s | b66d8f3 | `stalled` within `max_delay`. |

### Findings

1. **`bench faults` could check nothing.** Its input began on 2027-01-15, a week ahead of the clock, so every segment was refused.
   No test runs the command. The input now begins in 2021, which `WorkloadTest` requires.
2. **Resuming or replacing a failed query removes stable rows from its record.** Both reopen the replica, which cuts its log back to the
   checkpoint and computes the rest again. The estimate of a join's state depends on batch edges, so the second run can fail earlier, with no crash.
   - A join delivered rows up to 18.203 s and was replaced there. The old version then failed at 18.183 s, so every subscriber from
     the beginning ended with the old error, and never reached the new version.
   - After a `RESUME` that failed at 18.142 s, the replacement began there, and so covered 61 rows that had been delivered as stable.
   - In simulation, a replacement after the input was trimmed left 11 of the 12 rows before the failure.
   Now a resume keeps the logs and restores only the state, a stop syncs the logs, and an old version ends once its *log* reaches the boundary.

## Runs after the last fixes

`bench faults` with its defaults at b32f381, each on an idle 8-core virtual machine. None had a wrong, lost, repeated or retracted row.

| Seed | Faults | Worst latency | Result |
|---|---|---|---|
| 921852 | 14 | 2.2 s | Passed |
| 908545 | 13 | 2.8 s | Passed |
| 930532 | 12 | 7.2 s | **Failed** 36 `FRESHNESS` and 9 `STATUS` checks |

In the third, a `KILL_REGION` of 3.9 s moved all three ingest members of r02 to other regions. The region was cut off 5.9 s after its restart,
before any had moved back, so its sources had no member to send to. Its subscribers were `stalled` until healing. This is open.

| Commit | Seed | Worst latency | Result; again no wrong or lost row |
|---|---|---|---|
| 9b46094 | 948629 | 2.2 s | Passed |
| 9b46094 | 943099 | 4.0 s | **Failed** 4 `FRESHNESS` checks after a `KILL_ALL` |
| 139d642 | 967846 | 3.6 s | **Failed** 17 after a `KILL_ALL`, at 96% CPU |
| 139d642 | 968973 | 3.7 s | **Failed** 11 after a `KILL_ALL`, and 1 in a `ONE_WAY_SPLIT` at 28% CPU, which is not diagnosed |

## The ingest agent

A model that had not read the agent's source tested it from the manual, on real processes. A row is accounted for if it is in the record once, in a
file of unsent rows, or in a hole or abandoned span of `status`.

| Method | Result |
|---|---|
| 42 random runs of 850 to 2,300 rows and six faults each, over a followed file, an anonymous pipe, new pipes, a named pipe and a Unix socket. Faults: `SIGKILL`, `SIGTERM`, `SIGSTOP`, a second agent, a file size limit, four kinds of rotation, and a paused or killed node; in 14 runs also splits. | No row was lost or repeated. An unrotated file and one anonymous pipe left no gap. |
| 34 scripted cases at the edges of the proofs of continuity; 4 were inconclusive | The four finds below, which went to the agent's author |

1. A new pipe that began with a row exactly at a marker's boundary counted as continuous, although rows of that block were lost.
2. A row that was appended to a rotated file while no agent ran, after the agent had moved to the new file, was in no file, and its span was stable.
3. A CSV pipe was not parsed, without a message, once another run had taken over its capture.
4. A row was lost if the successor of a rotated file was truncated and rewritten before the paused agent had read any of it.

Not tested: Kafka, UDP, TLS sockets, `--no-spool`, a read-only or deleted spool, and power loss. The checker first reported rows at the end of a
hole, since it truncated the hole's last nanosecond.

## The runtime on heads

A model that wrote none of the runtime recorded requests and events on real processes, and compared them with rows that Python code computed from the input.
Each cluster had 3 regions of 2 nodes, and up to four clusters shared five busy cores, so **these runs check answers, not time bounds**. The queries used all three
placements, `parallelism` 1 to 3, up to 8 stages, and up to ten aggregates of two shapes that differ only in constants. Statements ran during the faults.

| Commit | Seed | Faults | Queries | Stable rows compared |
|---|---|---|---|---|
| 652e3bf9 | 77101 | Three splits of about 45 s. In each correction, a node with heads and a running job was killed or paused. | 23 | 1,759,365 |
| 652e3bf9 | 77103 | An upgrade from 8c515bd9 during a split, then three splits. No query became outdated. | 30 | 217,428 |
| 652e3bf9 | 77201 | 14 erasures, kills, pauses and splits during 444 random statements | 30 | 5,668 |
| 292db62f | 77105 | 8 partly overlapping faults, with flapping splits, killed regions and a kill of all nodes | 28 | 475,851 |
| 292db62f | 77107 | A split, with five busy loops around its healing; no statements | 12 | 1,206,303 |

No stable row was wrong, lost, repeated or retracted. No checked tentative row was invented, and no checked tentative span lacked input that it did not name.

1. After a restart of all nodes, two queries of several stages reported `stable` for 1 to 2 s while they were 40 s behind. Their owner fixed this for output that
   the subscriber has received but still holds.
2. A correction is very slow while other processes saturate the cores. In one run of seed 77107 each, 8c515bd9 took 47 s, and 292db62f had not finished after 106 s.
   Spans without rows took up to 30 s each. The low priority of job threads is the suspected cause.

Not tested: power loss, restores, TLS, more than 6 nodes, and the loss of a job's node that has no head.
