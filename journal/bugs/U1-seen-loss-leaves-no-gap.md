# U1: A reset connection and dropped datagrams left no gap

Status: fixed

Admitted by the manual, and listed by a review of the caveats, by a model. They counted as one bad row, and their span became stable.

**Cause.** A loss was only a message beside the captured bytes, and a run could have a gap only at its start.

**Fix.** The listener writes the loss into the capture, at its position. `LostSpans` opens a span at the boundary, and ends it like the gap of a restart. With datagrams or several senders, it first waits until the input is drained. The cursor stores these spans, and `StreamCursor` begins a gap at each. Drops are counted before each batch of datagrams is stored. Rows that a sender drops between two cleanly closed connections remain its own loss: the agent sees the same as from a sender without rows.

**Costs.** Each reset, also that of a health check, leaves a gap. A cursor with a loss has the new field `lost_spans`, which earlier releases refuse. Datagrams wait up to 2 ms.

**Tests.** `ListenCommandTest.aResetConnectionLeavesAGap` and `.droppedDatagramsLeaveAGap`.

**Why nothing covers two clean connections.** A sender that drops a row makes the same system calls as one that never had it. A gap at each close would stop the stable output of every sender that connects once per block, which the manual permits.
