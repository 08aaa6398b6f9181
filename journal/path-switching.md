# Links that switch paths

## Problem

In a partial split a stage must get a region's input through a third region, also under a bound of 1 s. The session layer's relay took
2.3 s and reset every session, so each feed subscribed through up to three regions as well ([partial-views](partial-views.md)): after 350 ms of
silence, or permanently for bounds under 2.5 s. Each route was a full copy with 3 s of history, and a silent producer was what started them.
A stalled connection was replaced in the same way, by reopening its sessions.

## Options

| Option | Verdict |
|---|---|
| Connect a tunnel after the failure, and resubscribe | The old search. Detection and 5.5 round trips miss a bound of 1 s. |
| Nodes report in heartbeats which regions they reach | Not built. A report is as late as the failure timeout, plus its transit, and one probe per relay gives the same answer sooner. |
| A few hubs, to which both ends stay connected | Not built. Fewer sockets, but both ends must agree on a hub, and all relayed traffic meets there. |
| Send every frame on two paths | Not built. It doubles the healthy traffic, and the second path must be guessed. |
| Idle tunnels, and numbered frames that survive a switch | Chosen. |

A link numbers its frames and keeps them until they are acknowledged, which its credit bounds. Each path gets the unacknowledged frames in order, so the receiver
only discards duplicates. The header grows from 21 to 26 bytes. A suspect link probes each standby path once. A relayed probe is answered with the lost frames, so
they arrive after one relayed round trip and not two; at most three copies of what was in flight are sent, once per outage.

Probing is cheap and a switch is harmless, so suspicion starts at 150 ms, well before the peer counts as unreachable. A paused peer answers on no path and
moves nothing. Standby tunnels cost two idle sockets each and no message. They pass through nodes to which a link exists anyway, and open at one per tick,
so that healing causes no burst of handshakes.

## Results

| | Before | After |
|---|---|---|
| Late seeds of `soak 1 300 --faults PARTIAL_SPLIT,ONE_WAY_SPLIT,BRIDGED_SPLIT,NODE_PARTIAL_SPLIT,FLAPPING,REGION_SPLIT` | 3 | 0 |
| Copies of a scan's output per consumer, healthy, under a bound of 1 s | Up to 6 | Up to 3, one per ingest member |
| Longest delay of a message in a partial split, with 40 ms between regions (`PathSwitchTest`) | About 2.3 s, and the session reset | Under 350 ms |

The first row was measured before the first two fixes below. The final code has 1 late seed in 300 others, from 5001 on, with the same faults. With all faults, the same
number of the first 150 seeds is late before and after.

Deleted: `RelayedRoutes`, `Messenger.connectThroughRegion`, `FeedReceiver.enableRelays`, the delay of relayed subscriptions, the second link of a dialer, and the 400 ms for which a
tunnel was held back. `RelayTest` expected a second session after each switch, and now expects a message in each direction within the same times.

## What building it showed

- Frames that come with a probe's answer made the link look healthy just before the answer was judged. Only the active path may clear a suspicion.
- After a pause, all probes are old and about to be answered. Closing their paths then caused a reconnect per tunnel. A probe now times out only
  while the active path works, or on a path that has failed before.
- Heartbeats are numbered too. Otherwise a dialer that sends no data would not notice that only its own direction is cut.

## Limits

A path has one relay. With more than five regions, the three standby regions may all fail while another works; the search then takes seconds.
Unacknowledged frames stay on the heap, up to the credit of 4 MiB per link, and no budget covers their sum. The idle tunnels of 300 nodes, about 1,700, have not been measured.

One run of `bench faults --seed 7 --nodes-per-region 2 --rate 2000 --faults PARTIAL_SPLIT,ONE_WAY_SPLIT,PAUSE,SPLIT --duration 100s` on a busy machine
had one late row in 343,545, and none in its two partial splits. A one-way split cut a region's outgoing traffic, so its links kept delivering until the
session timeout. For the last 300 ms before that, the subscriber got only the remote replica's version of a two-stage join, which lacked the region's own sites.
