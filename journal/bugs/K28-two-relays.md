# K28: input behind two relays is not used

Status: open

- **Found by** an earlier benchmark or review of the project.
- **Symptom.** Such input was missing for the whole outage, although it was reachable.
- **Cause.** A `RELAY` session never used a relayed link, so that tunnels could not loop. See [path-switching](../path-switching.md).
- **Partial fix.** After one failed round of single relays, a tunnel's session uses a separate link that may be relayed. That link's own tunnel
  is always direct, so there is no loop. No message has changed. A search for a region that is cut off starts further searches, on the same schedules.
- **What remains.** Such a path is found only by the search, which takes longer than `max_delay`, as it does if all three standby relays fail. Three relays
  are not tried. Deadlines stay unchanged when a replica moves to another region ([lost-regions](../lost-regions.md)).
- **Tests.** `RelayTest.targetBehindTwoRelaysIsReached` passes. `targetBehindTwoRelaysIsReachedWithinTheDefaultBound` is expected to fail.
