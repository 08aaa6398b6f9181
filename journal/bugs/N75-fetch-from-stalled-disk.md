# N75: One stalled disk blocked a fetch although another replica was healthy

Status: fixed

Found by a review of the code. In simulation, a subscriber got no stable row in 600 s.

A fetch ended only when its sender fell silent, but a node with a stalled disk still sends heartbeats. `TransferTimeout` now ends a transfer
after a session timeout without a message, and doubles the limit each time, so that a slow one finishes. A fetch is abandoned only if another
connected replica has the span, and later fetches prefer that one. The copy of a peer's state and the repair of damaged output had the same
mistake and use the same timeout; no test stalls those two.

Test: `SlowNodeTest.recordIsReadFromTheReplicaWhoseDiskWorks`.
