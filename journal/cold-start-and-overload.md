# Cold start, overload, and the cost of a boundary

All runs are `bench skywatch` at 400,000 tuples/s on 36 nodes and one 32-thread virtual machine. They are single runs, and
other work took 2 to 8 cores during most of them, so only large differences mean anything.

## The collapse

The first full-size run never became stable. Over 80% of the segments stayed unacknowledged, also after a minute.

Cold JVMs made the nodes miss deadlines, and three feedback loops kept them there:

1. A turn of the event loop ran *all* queued lane steps, for 200 to 1,500 ms, and then only 10 ms of network events.
   Ingest got a few percent of the loop, so nothing committed, and every lane stayed tentative.
2. Input then arrived behind the tentative cursors, and each scan revised every 50 ms.
3. Consumers took the stalls for failures and subscribed to the other ingest members, which started 200 cold scans each.
   WAN traffic rose from 90 to over 200 MB/s.

Lane steps now run in 10 ms slices after network events and tasks, and revisions pause ([revision.md](revision.md)). With
these two changes, a start that had never recovered became stable within 50 s. Hedging now waits for a quarter of the
deadline, and spare members are subscribed to 700 ms later after a long outage; that was not measured by itself.

## Which JIT compiler

| Setting | Compiler CPU | Event loops, warm | Result |
|---|---|---|---|
| Default tiers | Over 700 CPU-seconds, and not finished after 70 s | | Collapse, before the fixes above |
| C2 for the operators only, by a directives file (commit 1782516) | About 250 CPU-seconds, and 5 cores again after each healing | 13 cores | Tentative for 20 s and more, unless the rate rose over 25 s |
| C1 only | About 20 CPU-seconds | 13 cores | Stable from the first second. Chosen where nodes have fewer than 2 cores each. |

Wrong guess: that C2 would halve the loops' CPU, as it does in one thread. It changed nothing that could be measured. The
profile is flat, and trivial getters show self time, which suggests cache misses after each wake-up. No hardware counters
were available to confirm it.

## The fixed cost

With the rate near zero, the loops still took 9 cores.

| Change | Event loops, user time |
|---|---|
| Start | 13 cores |
| Huge pages | 12.5; young collections became shorter |
| Both chains share one scan; window scans pass on one boundary per 250 ms; faster accumulators (not measured separately) | 9.8 |
| At most one wake-up per 5 ms, with Netty's pooled allocator | 7.8 with C2 for the operators |

Coalescing adds up to 5 ms per hop. A roofline from the measured parts is 1.5 cores for two replicas of the operators,
plus about 1.6 for an estimated 60,000 frames per second at 27 µs. The nodes take three to four times that.

## The heap

With 256 MiB, a node keeps 60 to 95 MiB alive, and backlog that passes through it is promoted. The healed region's nodes ran
a full collection of 100 to 290 ms every 1 to 2 s. The correction of a 60 s split took 24 s in three runs, with 743 to 6,077
late rows. With 512 MiB and pre-touched pages it took 11 s, with none; that run also had less other load. Clusters of up to
64 nodes therefore default to 512 MiB. The goal of 256 MiB is missed, and needs less garbage per byte of backlog.

## Failed

Lowering the bytes read per connection and poll was meant to protect live frames from backlog. The new line was overridden
by an existing one, so the run that seemed to show it doing harm measured only noise.

## Later: the AOT cache, and C2 again

The heap is now 256 MiB at every size; see [node-heap.md](node-heap.md).

CPU time of a restarted ingest member under the Sky Watch queries other than `transient_alert`, until it is ready. The machine was saturated, so wall times say nothing.

| Options | CPU-seconds |
|---|---|
| Pre-touched heap | 4.5, 3.8, 3.8 |
| No pre-touching | 3.2, 3.3; a third run timed out |
| With the AOT cache | 2.5, 2.8, 2.5 |

The cache holds classes, not code, so compilation remains: a fifth of all CPU while queries are deployed. Another 7% was
evaluating each query's site predicate once per stream; it is now evaluated once per site.

C2 with limited inlining (`-XX:MaxInlineLevel=6 -XX:FreqInlineSize=120 -XX:InlineSmallCode=1000`) no longer makes 36 nodes collapse.
In one run each, it took 19 cores at first, 8.0 after 35 s and 6.7 after 80 s, against 8.3 with C1. In one thread, the operators of
all queries take 0.71 cores with C2 and 1.54 with C1. C1 stays the default where nodes share cores, because a restart or a first fault
would repeat the compilation when the machine has no CPU to spare; that was not measured.
