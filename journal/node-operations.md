# Draining, removing and restarting nodes

## When is a replica current?

The check that a node is safe to stop must compare replicas whose reports are taken at different moments, while event time
runs at any speed. A tolerance in event time is wrong for a replay and for a paused input. The reported state is not enough
either: a replica that is copying a peer can be `stable` at an old frontier. The check takes two reports 500 ms apart, and
requires a survivor's second one to have reached every replica's first.

For ingest, one trusted member with all rows is enough for safety. The check requires all other members to be current,
because a commit needs every member, and a second interruption during a set change lengthens the gap in acknowledgements.

## Drain

A drain is one catalog entry, with no coordinator that could fail. The region monitors move fragments as they do for load, and
an ingest primary proposes a set without the node. The alternative, to stop the node and wait for its replacement, runs on one
replica less for over 60 s and loses a fragment that has one replica.

- One ingest member leaves per epoch, and only when the history is complete. A primary may exclude itself, since a trusted
  backup then takes over alone.
- A move ends when the new replica has a checkpoint, and a fragment without input never writes one. Such a move ends when
  every replica reports that it is at its start.

## Removal

Certificates name nodes and cannot be withdrawn, so removal is a catalog state that the handshake checks. It takes effect
without a restart. Nodes look up the region of every replica in `cluster.yaml`, so one that omits a node with replicas would
fail; `init --update` asks the cluster first. A removed node that still runs has a stale catalog, so the node commands
require a synchronized one.

Changing the set of voters was left out. It is read from `cluster.yaml` at each start by the founding, watch and coordinator
logic, and replacing a voter's machine already works through the empty-disk path.

## Adding a node

The first trial on real processes kept `ingest` and `subscribe` running with the old `cluster.yaml`. When a drain moved replicas to
the new node, dialing it threw in the session layer's shared timer on every attempt. The simulated network knows every process,
so no simulation had shown this. An unknown node is now a failed direct connection, and the ordinary relay reaches it.

With that fix, a TLS cluster of four processes went through a query replacement, an added node, a drain, a removal and two rolling
restarts with `ingest` and `subscribe` running. The record counted each of 7,120 rows once.

## Rolling restart under load

36 nodes, 400,000 tuples/s, 200 queries, seed 7101, on 32 threads with a load average near 80 from other work: 255 s for all
nodes, nothing lost, and p99 latency 1.9 s. 68 of 3,378,969 required rows were late, the worst after 6.8 s: 66 of `brightest` and 2
of `site_cluster`. They were due within 3 s after 4 of the 36 kills. Stable output lags by about 10 s
after a kill and the kills are 7 s apart, so a kill often overlaps the previous correction: the check asks for a current replica,
not for a stable query. Waiting for stable queries was not tried; it would need an exception for sites that are down anyway.

The late `brightest` rows that were inspected came from the region whose node had been restarted just before. A second run with the
same seed, with only the 39 queries of those two families (`--queries '(brightest|site_cluster).*' --warmup 4s`), took 91 s and had
none of 110,503 rows late, with a maximum of 2.0 s. It does not show that the miss is fixed: the build had later freshness fixes,
but the query load and the machine's load were also lower.

### Cause of the late `brightest` rows

All 66 were four input rows, sent 2.0 to 4.2 s after the kill of an ingest member of their region. Where a tentative version of
their 10 s window was inspected, it had a later row of the same site, so the scan's input had a gap.

1. A restarted member gets live segments at once, and the log that it missed in the background. Its scans pass over the gap, and
   name that input as absent for one lookback.
2. A consumer returned to its preferred member as soon as that delivered, whatever it lacked.
3. Stable output usually replaces such a window in time. In all three cases the next node was killed less than 2 s before the
   window's end, which delays stable output.

Commit 735cdcc, which that build lacked, removed step 2. A member is not healthy while another lacks less input, and one that begins
to lack input is compared with the next for 1 s.

The simulation had not shown this, since its background work and `BULK` frames are never slow. `SimulatedProcess.delayBackground`
now delays both. `NodeOperationsTest.rollingRestartWithSlowCatchUpDeliversEveryWindowInTime` does so for 8 s after each restart, and
requires every row of a 10 s ranking within 3 s. Of seeds 1 to 12, five fail without those two conditions of
`FeedReceiver.isHealthy`, and none with them.

The full benchmark then passed with the same seed on a less loaded machine: 143 s for all nodes, none of 2,044,900 required rows
late, and a maximum of 2.4 s.

Two things are open. The 2 late `site_cluster` rows, whose bound is 1 s, have no known cause. And the comparison ends after 1 s even
if the other member's new scan has not delivered yet, so an overloaded region might still keep the worse member; no run has shown that.
