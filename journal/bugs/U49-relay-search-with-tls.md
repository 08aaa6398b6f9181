# U49: With TLS, a subscriber that searches for a relay gets late rows

Status: fixed in the simulation, which has no TLS

- **Found by** a model that read the journal.
- **Symptom.** With a round trip of 250 ms, rows took [up to 7.0 s](../tls-through-relays.md) in a partial split, against 3.6 s before TLS was nested in relays. Both exceed the default `max_delay` of 3 s. With 100 ms, they took at most 2.1 s.
- **Cause.** The nested handshake adds a round trip to the search. The link's timeout of 3 s probably closes the new tunnel too; that was not traced.
- **Fix, in part.** A subscriber keeps standby tunnels if one failed link can cut off all of its replicas. That case took at most 1.8 s.
- **Failed attempt.** Standby tunnels for every subscriber without a replica in its own region gave 2.3 s. But overload seed 115 then sent 1.34 to 1.36 times its healthy WAN bytes instead of 1.21 to 1.27,
  against a budget of 1.3 ([N842](N842-lane-trees-in-an-overload.md)). An overload is the more common fault, so that was not kept.
- **Second cause.** A subscriber that lost its links to two regions at once tried each as the relay to the other, and waited 3 s for that. With round trips of 250 ms, its next row took 4.0 s.
- **Fix.** The search tries last a region with a node that the process fails to reach. That row now arrives within 3 s. TLS adds round trips, so such long links can still miss that bound; this was not measured.
- **Test.** `SubscriberRelayTest.subscriberThatLosesItsLinksToBothReplicasMeetsItsBound`.
