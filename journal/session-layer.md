# Session layer

## Problem

A small message between processes costs 27 to 60 µs of CPU, and a scan node sends about 200 per 50 ms over about 36
connections. Splits are silent, and the time to notice a healed link counts toward the correction time.

## Decisions

None of the alternatives below was built; they were rejected by reasoning. The numbers come from the simulated tests in
`protocol`.

**One frame per connection and turn.** 200 messages leave in one frame with a 21-byte header and 2 bytes each. A message
is encoded into a shared buffer and then copied. Encoding in place would save that copy, but needs a fixed-width length
and a way to undo a failed encoder; the copy is far cheaper than the system call.

**A third traffic class for RPC.** The plan had only `LIVE` and `BULK`. On `LIVE`, a status call to 300 nodes would start
3,000 heartbeats per second, and a reference table would queue in front of live data. On `BULK`, a reconfiguration call
would wait behind 4 MiB of backlog. `CONTROL` costs one more connect on the first call.

**Silence is counted in ticks.** Comparing timestamps closes every connection after a local pause of 3 s, because timers
can run before the sockets are read. A tick counter needs no pause detection, and is more tolerant on an overloaded loop.

**Clock offset from two bounds.** A windowed minimum of one-way samples turns half of a lasting one-way delay into
offset once the window has passed: 340 ms of error for a delay that rises from 20 to 700 ms, which would hide half of a
segment's age. With an upper and a lower bound that loosen at the drift rate, `PeerClockTest` shows under 10 ms after 60 s.

**Overlapping connection attempts.** TCP retransmits a SYN after 1, 2, 4, ... s, so one attempt can miss a healed link
for many seconds. A fresh attempt every 250 ms reopened sessions within 295 ms, with a 40 ms round trip, in 20 of 20
splits. The first design dropped every attempt after 1.5 s, so a link with a longer connect time would never have
connected; the oldest attempt now stays for 10 s.

**A standby for stalled connections.** A split shorter than the 3 s timeout leaves the connection open, but TCP has
backed off and may not retransmit for seconds after healing. Over 50 simulated splits of 0.5 to 2.5 s, both directions
worked again at worst 1,612 ms after healing; with a standby connection, 941 ms. I had expected under 600 ms, but one
direction can recover first, and the other's stall is then detected anew. The standby also starts the relay search 2.6 s
earlier. Simply shortening the timeout would reset every session of a node that pauses for garbage collection.

**The relay copies frames.** Routing single messages would need credit, ordering and failure detection per hop. A tunnel
is one more `Transport.Connection`, so the end-to-end link needs no change, and its credit bounds the relay's memory.
Probes are shared per target region and back off to 8 s, so the search adds under 10% to the connection attempts toward
a region that is really cut off. A tunnel that connects is held for 400 ms, because right after healing it could
otherwise beat the direct attempt and cause a second reset.
