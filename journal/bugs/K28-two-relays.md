# K28: input behind two relays is not used

Status: open, narrowed

- **Found by** an earlier benchmark or review of the project.
- **Symptom.** Such input was missing for the whole outage, although it was reachable.
- **Cause.** A `RELAY` session never used a relayed link, so that tunnels could not loop. See [path-switching](../path-switching.md).
- **Partial fix.** After one failed round of single relays, a tunnel's session uses a separate link that may be relayed. That link's own tunnel
  is always direct, so there is no loop. No message has changed. A search for a region that is cut off starts further searches, on the same schedules.
- **Second partial fix.** A node that the process hears from, directly or through a relay, [offers itself](N841-table-that-only-a-later-stage-reaches.md) if it hears from the target. That takes under 3 s.
- **Undone fix,** 37dbf6f8. In regions of three nodes, the search misses the only path for 1,000 s in 16 of 30 cases. It always chooses a region's first node that it heard from.
  A connection to any node of the target's region, also its own probe, restarts it, so it never gets to two relays. And the search for a first relay shares its schedule with the search that has started it.
  The fix rotated through regions and nodes, restarted only when one of its targets was reached, and had a second schedule for first relays. All 30 took at most 31 s with one relay, and 80 s with two.
  Over 120 simulated outages of a whole region, the connection attempts after healing stayed at 855, and the links that were briefly relayed then fell from 28 to 24.
  But with it, a live row took 309 ms instead of under 300 in `IngestCommitPathTest.backlogDelaysNoLiveRowAtAHomeMemberWithASlowCpu`, after a region was cut off. That was not traced, and may be only another schedule.
- **What remains.** If no such node has a link to the target, only the search finds a path, which takes longer than `max_delay` or misses it. Three relays
  are not tried. Deadlines stay unchanged when a replica moves to another region ([lost-regions](../lost-regions.md)).
- **Tests.** `RelayTest.targetBehindTwoRelaysIsReached` passes. `targetBehindTwoRelaysIsReachedWithinTheDefaultBound`, in which the relays have no link, and `RelaySearchTest` are expected to fail.
