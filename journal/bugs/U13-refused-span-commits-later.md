# U13: A segment that had got 503 committed after its repetition was refused

Status: fixed

Known from the journal. The history tester, a model, did not meet it in 3,350 resends. The simulation reproduces it.

**Cause.** A node stops resending a segment when it answers 503, but a transmission can still be in a broken link's buffer or in the primary's backlog queue. If the repetition was refused for a pause, and a `RESUME` came
before that transmission, the primary logged it.

**Fix.** Before it logs the end of a pause, the primary closes the sessions of the nodes that forward HTTP segments, which drops what they have in transit. They send again what a request still waits for.

**Remains.** A request that a proxy delays before any node has read it is a new request when it arrives.

**Cost.** A `RESUME` makes the partition's HTTP input reconnect once.

**Test.** `OutdatedRefusalTest.cancelledSegmentOfANodeIsNotCommittedAfterItsRepetitionWasRefused`.
