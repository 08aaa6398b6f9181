# K28: input behind two relays is not used

Status: open, narrowed

- **Found by** an earlier benchmark or review of the project.
- **Symptom.** Such input was missing for the whole outage, although it was reachable.
- **Cause.** A `RELAY` session never used a relayed link, so that tunnels could not loop. See [path-switching](../path-switching.md).
- **Partial fix.** After one failed round of single relays, a tunnel's session uses a separate link that may be relayed. That link's own tunnel
  is always direct, so there is no loop. No message has changed. A search for a region that is cut off starts further searches, on the same schedules.
- **Second partial fix.** A node that the process hears from, directly or through a relay, [offers itself](N841-table-that-only-a-later-stage-reaches.md) if it hears from the target. That takes under 3 s.
- **Third partial fix.** In regions of three nodes, the search missed the only path for 1,000 s in 16 of 30 cases. It always chose a region's first node that it heard from.
  A connection to any node of the target's region, also its own probe, restarted it, so it never got to two relays. And the search for a first relay shared its schedule with the search that had started it.
  It now rotates through regions and nodes, restarts only when one of its targets is reached, and has a second schedule for first relays. All 30 take at most 31 s with one relay, and 80 s with two.
  Over 120 simulated outages of a whole region, the connection attempts after healing stayed at 855, and the links that were briefly relayed then fell from 28 to 24.
- **What remains.** If no such node has a link to the target, only the search finds a path, which takes up to 8 s per node of the cluster, and longer if only one pair of relays works. Three relays
  are not tried. Deadlines stay unchanged when a replica moves to another region ([lost-regions](../lost-regions.md)).
- **Tests.** `RelaySearchTest` and `RelayTest.targetBehindTwoRelaysIsReached` pass. `targetBehindTwoRelaysIsReachedWithinTheDefaultBound`, in which the relays have no link, is expected to fail.
