# Replacing the runtime in steps

The rule is that being late creates no work. This entry is the design of the whole runtime, and says which parts exist. Everything
marked *planned* is on paper only.

## Why in steps

The first plan was a new module beside the old one, switched on at once. Reading the simulation's invariants changed that. `Freshness`
counts a site as reachable if *any* replica of each stage reaches it, so a replica must get input through a relay within the bound, also under a
bound of 1 s. The old feeds do that with standing relayed subscriptions. A new dataflow cannot pass until the transport can, and
nothing would have been measured meanwhile. So each step replaces one layer, keeps every invariant, and is measured by itself.

| Step | State | Replaces |
|---|---|---|
| 1. Complete output is [confirmed](confirmation.md), not recomputed | built | Lane promotion, the second computation after a late commit |
| 2. Expensive steps run on [workers](worker-steps.md) | built | Unbounded operator work on the loop |
| 3. Commits precede query work | built | Replication of backlog in background tasks |
| 4. One [failure detector](failure-detector.md) per peer, and [standing relays](path-switching.md) below the streams | built | Relayed routes, bridges and hedges. Tight bounds still read every ingest member. |
| 5. Followers, and scans as ordinary fragments with a log | Followers are planned. A second execution was [measured and dropped](scan-replicas.md), and a log estimated. | Scans on demand, `Backlog.SKIP`, the consumer's spool quota |
| 6. Groups: one stream between two nodes | planned | One feed, receiver and poll per query, region and chain |
| 7. [One revision rule](late-is-not-absent.md), [incomparable versions](incomparable-versions.md) at the subscriber, and [forks](fork-and-rejoin.md) in one fragment | built, but stages still choose between versions by weight | The hedge for lag, the revision pacer, the wait after healing |
| 8. Replay in slices; membership in the stream | planned | The redo election, restarts of inputs, the pause filler |

Step 4 must precede 6, and 5 must precede 8. The [modules](module-layout.md) are already divided; `log` comes with step 5.

## Interfaces

| Interface | Operations | Contract |
|---|---|---|
| `Peer` | `Session.getSilenceNanos`, `isPeerReachable`, `Messenger.isResponsive` | The only source of "unreachable". Any frame on any path is a heartbeat. Late data and a late observer change nothing. |
| `OutputLog` (planned) | `append(segment)`, `confirm(span, digest)`, `read(span, priority)`, `trim(time)` | One per fragment. It is durable for a stage and a capped cache for a scan. A read below its start is answered by a replay job. |
| `GroupStream` (planned) | The producer sends `Tick(to, sendTime, watermarks, absentSites, payloads)`. The consumer sends `Resume(cursor)` and credit. | Ticks are contiguous. A payload exists only for a query with rows. There is one watermark and one set of absent sites for each distinct set of input streams. |
| `FragmentInput`, `FragmentOutput` | As built | A change of input is reported before the stable frontier passes it. |
| `ReplayJob` (planned) | `compute(span)` | A pure function of stable input. It fails on incomplete input. |

## States

A consumer's stream from one producer, once there are groups. Today's table is in the class comment of `ReplicaSelector`.

| State | Event | Next | Action |
|---|---|---|---|
| `FOLLOWING(replica)` | The monitor reports the replica unreachable | `FOLLOWING(other)`, or `ABSENT` if there is none | `Resume` at the cursor. Nothing is started. |
| `FOLLOWING` | The other replica's absent sites are a proper subset | `FOLLOWING(other)` | The same |
| `FOLLOWING` | A tick leaves a gap | `FOLLOWING` | Read the gap from the producer's log, at live priority if it is still due |
| `ABSENT` | The monitor reports a replica reachable | `FOLLOWING` | `Resume` at the live edge. The gap is replay. |

A fragment's table is in the class comment of `Fragment`. Steps 5 and 8 remove its row for `SKIP`, and turn `STABLE` work on old spans into replay jobs.

## Invariants

1. Stable output depends only on complete, committed input. It is computed from that input, or confirmed by a digest of output that was.
2. A checkpoint is the state at a stable frontier.
3. Input is trimmed only below every running stage replica's checkpoint minus its lookback. Scans and followers hold none.
4. One replica computes a span at most early, at its deadline and finally, plus once for each input that returns while another is absent.
5. No copy of a fragment starts because another is late.
6. A subscriber undoes a tentative version only for one with a superset of its input.

1 to 3 hold today, and 4 holds while input is complete. 6 [holds](incomparable-versions.md) for input compared by site. 5 holds, except that a slow link starts a comparison of scans.

## What the planned steps must solve

- **A fork and rejoin** is now [kept in one fragment](fork-and-rejoin.md) by the planner. A stage can still combine overlapping windows from
  different versions of its producer.
- **A watermark on every tick** would double today's messages, since a feed has no message to carry it until its next segment. That is why
  step 1 runs ahead of the commit only after a missed deadline. With one stream per group the watermark is a field.
