# U49: With TLS, a subscriber that searches for a relay gets late rows

Status: fixed for one lost link; open for links to two regions at once

- **Found by** a model that read the journal. Nothing was run for this entry.
- **Symptom.** With a round trip of 250 ms, rows took [up to 7.0 s](../tls-through-relays.md) in a partial split, against 3.6 s before TLS was nested in relays. Both exceed the default `max_delay` of 3 s. With 100 ms, they took at most 2.1 s.
- **Cause.** The nested handshake adds a round trip to the search. The link's timeout of 3 s probably closes the new tunnel too; that was not traced.
- **Fix, in part.** A subscriber keeps standby tunnels if one failed link can cut off all of its replicas. That case took at most 1.8 s.
- **Not covered.** A subscriber that loses its links to two regions at once still searches. That case was not measured.
- **Test.** None. The simulation has no TLS, and a test with real sockets would depend on wall time.
