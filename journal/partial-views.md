# Replicas with different views

Bridges and the single version per span have since been [replaced](incomparable-versions.md).

## Problem

In a non-transitive split, replica 1 reaches only site A, replica 2 only site B, and the subscriber reaches both. Both streams
are reachable, so freshness demands the result over both. The session layer's relay took over 2 s to start. With such splits
in the draw, they were the largest kind among 17 failures in 1,000 seeds.

## Options

| Option | Verdict |
|---|---|
| A faster session-layer relay | Not built. Detection (450 ms) and 5.5 round trips come to 1.2 s on a 140 ms link. |
| Subscribe through up to three third regions once the direct path is silent | Chosen for bounds from 2.5 s. It takes about four round trips. After 2 s only regions that answer are tried; otherwise a storm's healing opens thousands of sessions. |
| Use every member and route all the time | Chosen for shorter bounds. A lost segment is already 200 to 500 ms old, so any detection timeout misses 1 s in the tail. It costs up to six copies of a scan's output; a stage with one input needs no relay and takes three. |
| The subscriber merges versions | Chosen for monotonic queries, as a multiset maximum. It cannot produce an aggregate or a pair across the views. |
| Deliver the losing version just before it is due | Rejected: it satisfies the check by undoing the better version. |
| The subscriber carries input in clear text | Rejected: a read token could see scans and forge tentative input. |
| The subscriber carries sealed connections | Chosen. In 2 of 650 triple-fault seeds only the subscriber joined the replicas; afterwards 1 of 11,200 and 1 of 30,500 such seeds failed. |
| Sources send to a member that does not follow their primary | Chosen. A source is often the only link to the remote member. |

## What building it showed

- A hedged copy counted as demand, so a remote member behind a one-way split replaced a working primary, and acknowledgements
  paused for 5.6 s. Now only the source's heartbeat, or a segment at the primary, is demand.
- A site absent now and a site absent earlier in the lookback had the same label, so the worse version could win a tie. Entries
  now say whether the input has returned, and current absence weighs four times as much.
- Bridge offers first used `CONTROL` connections to save heartbeats. Those reconnect too slowly after healing.

## Review of the sealed connections

- Both names, both nonces and the direction are in each key, so replay, reflection, reordering and a changed name fail.
- All nodes share the secret, so it proves any name. With a read token, a removed node could have opened Raft or replication
  sessions as another node. A bridged connection now permits only `FEED`. Signing with the node's key would close the rest; it is not built.
- The limits of 1 KiB for a handshake and 1 MiB for a frame were not applied. They are now checked before decryption.
- Nonces come from the process's generator, which has a random 64-bit seed, so that simulations stay deterministic. They are
  predictable. Keys need only their uniqueness, and no secret comes from that generator.

## Limits

A path has one relay. Two overlapping non-transitive splits can need two.
