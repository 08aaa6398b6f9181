# The transport's cost

All figures are from single storms on 36 nodes and 22 cores, at 322e186d unless noted.

## Frames off the heap

A correction allocated 441 MB/s for received frames, 365 for sent ones and 170 for reassembly buffers that were then discarded. Sent frames
lived until their acknowledgement, up to 13 MB per node. They now stay in the direct buffer that was sent, and received frames pass through one array (5100c0ab).
Pooled heap arrays were considered and not built: the pool would stay in the old generation.

Afterwards, the copies for handlers that do not borrow their messages were 171 MB/s of a correction. That run had a 30 s storm instead of 60 s, no packet loss
and other changes, so its times do not show this change's gain.

## Packet loss does not explain the latency

The guess was that the emulator's 0.01% loss, which stalls a link with raw rows for a round trip, sets the healthy p99 of 550 to 600 ms.
At 5100c0ab without loss it was 532 ms. The cause is not traced.

## Healthy traffic

The nodes made 78,000 system calls and 23,000 context switches per second.

| Frames sent by nodes, per second | With data | Empty |
|---|---|---|
| `LIVE` | 6,000 | 4,700 |
| `INGEST` | 4,100 | 0 |
| `CONTROL` | 120 | 1,200 |

| Thread | Cores | Largest parts |
|---|---|---|
| Event loops | 4.4 | Heads and steps 1.2; members' sends 0.7, of which reading, selecting and encoding 0.55; socket writes 0.44; polls 0.39; source segments 0.3 |
| File writers and syncs | 0.94 | |
| Step workers | 0.42 | |

## Healing

A split causes 2,150 `LIVE` and 800 to 1,300 `CONTROL` and `CONSENSUS` attempts per second. 558 of about 600 `LIVE` links connected in the first second after healing,
so reconnecting is not what makes rows late. The load that follows is a likelier cause:

| Per second | Healthy | First second | Next 9 s |
|---|---|---|---|
| Live input on the WAN, messages | 5,000 | 25,500 | 9,000 to 14,000 |
| The same, MB | 54 | 124 | 60 to 77 |
| `LANES` messages | 2,400 | 19,800 | 8,000 to 32,000 |
| Tunnels connected | 0 | 0 | 1,400 in all |

Not tried: sending the newest rows first after an outage, delaying standby tunnels, one probe per region for `CONTROL` links, and sending input
at the commit of a window's end instead of at the next tick.

## What one poll takes

A saturated loop polls its sockets 3 to 5 times per second, so limits per poll are limits per second just after healing. Counts from `TcpTransportTest`:

| | Before | After |
|---|---|---|
| Polls that accept 30 waiting connections | 30: with epoll, Netty stops after one | At most 3 |
| Most bytes read from a `LIVE` link in one poll | 256 KiB, or about 1 MB/s where a head needs 2 to 4 | Over 400 KiB; the limit is 1 MiB |

The whole credit of 4 MiB, as for `INGEST`, was not taken: a node has about 30 `LIVE` links, and what a poll reads waits in direct memory.

## The healthy WAN

Bytes per second between regions, in a simulation of the 200 queries on 36 nodes at 400,000 rows/s. A census of real processes agreed within 10%.

| Traffic | MB/s | Avoidable |
|---|---|---|
| Input of `beam_health`, on two nodes per chain | 34.4 | Half, with one node per chain. That needs 56 MiB of state and a tentative copy on one heap, and lengthens that node's replay |
| Replication of the ingest logs | 18.5 | About 15%, with compact columns. Members then could not select rows in their stored form |
| Input of `sky_hotspot` and `brightest` | 9.7 | |
| Input of `site_cluster`, from all three members | 7.6 | The third copy for the home chain |
| Stable output between stages | 2.9 | |
| Other input | 1.0 | |
| Checkpoint reports between members, as JSON | 0.6 | Most. Not done |

A row of `beam_health` takes 23 bytes. By the traffic's distributions, its three doubles take 164 bits and have about 161 bits of entropy, its time takes 15 and its stream 6.
Delta coding of the times would save about 3%, so no new encoding was built. No selection has a column that its scans do not read.

What was sent twice to one region: a partition's rows, to its remote member and to a reader beside that. Such a reader now reads the remote member while nothing is overdue.
It leaves it during any search, because after an outage that member gets live rows last ([N981](bugs/N981-remote-member-stays-main.md)).

Not taken: dropping a copy for the urgent chain outside the home region. A partial split or a paused primary would then need a failover, for which a 1 s bound has no time.
A relay inside the consuming region gains nothing on 36 nodes, since no two large groups share a region there.

## When a member sends

A member's tick had no relation to event time, so the commit that completes a window waited up to 100 ms, and a head waits for the worst of 12 regions.
It now sends at the commit of each multiple of 100 ms. The first version also did that for backlog, which doubled the sends of a correction.

A link with data every 100 ms sent a heartbeat after 60 ms of silence, usually just before that data. The first heartbeat after data now waits until 117 ms.
Waiting for the next tick instead needs no timer, but allows gaps of 150 ms, at which the dialer probes its relays.

Each change by itself, in virtual time at 100,000 rows/s with one seed. The latency is that of stable rows.

| After | Input on the WAN, MB/s | Frames/s | Median latency, ms | Of `beam_health` at r01 |
|---|---|---|---|---|
| Start | 13.6 | 18,118 | 291 | 286 |
| Sends at commits | 13.6 | 18,127 | 253 | 193 |
| The nearby remote member, and no third copy | 11.6 | 17,986 | 264 | 216 |
| Postponed heartbeats | 11.6 | 16,399 | 257 | 210 |

Real processes: `healthy` on 36 nodes, one seed and one profiled run each, on a busy machine. The last run also has unrelated changes, so the differences in CPU are not results.

| After | WAN, MB/s | Cores | p99 stable latency, ms | Median of `beam_health` | Of `pair_coincidence` |
|---|---|---|---|---|---|
| Start | 79.1 | 7.76 | 589 | 322 | 336 |
| Sends at commits, and the nearby member | 71.2 | 7.25 | 554 | | |
| Postponed heartbeats | 71.6 | 7.00 | 564 | 270 | 284 |

Sends between ticks took 0.23 of the members' 0.56 cores, because they read and concatenate the rows a second time. They all went to the second chains of `site_cluster`,
20 ms from their streams, with a deadline of about 560 ms. A deadline of 500 ms plus two round trips now suffices for regular sends. With only that family, in virtual time,
data frames of `LIVE` links on the WAN fell from 947 to 456 per second, and the p99 stayed at 209 ms.

**The p99 is the latency of `transient_alert`,** which has 1.2% of the rows. At the start its median was 613 ms, and no other family's p99 was above 445.
A trace in virtual time shows its first stage 125 ms after other heads: the stable lane waits for the committed frontier of the far chain's head, so that both have
their state at one time if a fault blocks them (`ChainedRun.mustWaitForPeer`). Its windows end 50 ms before a send, and its stages cross two or three regions. None of that was changed.

## Traffic of an overload

The cheaper healthy path made two overload simulations exceed 1.3 times their healthy WAN bytes. Both excesses had been there before.

| Change | `DISK_STALL`, seed 2 | `COLD_START`, seed 7 |
|---|---|---|
| Start | 1.34 | 1.40 |
| While only the commit is late, a reader keeps one spare member instead of all | 1.28 | 1.28 to 1.33, by the schedule |
| A peer with long tasks moves no data to relays | 1.27 | 1.19 |

The first version of the former closed the session of a previous main member. Its uncommitted rows were orphaned, and `CommitStallTest` computed 1.45 times the rows
instead of 1.06. A session now stays during a search while its rows await their commit.

Long tasks made dialers probe their relays. Each probe was answered with all unacknowledged frames, and a late answer switched the path during the *next* long task.
An acceptor that has itself been silent now answers without frames, and an answer counts only in the suspicion that sent its probe.
A real split that coincides with a long task takes one more relayed round trip.
