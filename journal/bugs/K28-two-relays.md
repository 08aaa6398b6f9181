# K28: input behind two relays is not used

Status: open, narrowed

- **Found by** an earlier benchmark or review of the project.
- **Symptom.** Such input was missing for the whole outage, although it was reachable.
- **Cause.** A `RELAY` session never used a relayed link, so that tunnels could not loop. See [path-switching](../path-switching.md).
- **Partial fix.** After one failed round of single relays, a tunnel's session uses a separate link that may be relayed. That link's own tunnel
  is always direct, so there is no loop. No message has changed. A search for a region that is cut off starts further searches, on the same schedules.
- **Second partial fix.** A node that the process hears from, directly or through a relay, [offers itself](N841-table-that-only-a-later-stage-reaches.md) if it hears from the target. That takes under 3 s.
- **What remains.** If no such node has a link to the target, only the search finds a path, which takes longer than `max_delay`. Three relays
  are not tried. Deadlines stay unchanged when a replica moves to another region ([lost-regions](../lost-regions.md)).
- **Tests.** `RelayTest.targetBehindTwoRelaysIsReached` passes. `targetBehindTwoRelaysIsReachedWithinTheDefaultBound`, in which the relays have no link, is expected to fail.
