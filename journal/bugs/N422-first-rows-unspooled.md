# N422: A pipe's first rows were only in memory while the agent took over their streams

Status: fixed

A model saw 100 to 250 ms between the first read and the first write to the spool. The test shows that the time had no bound: it included the wait for another agent's lock. A kill then
lost the pipe's whole backlog.

**Cause.** Without named streams, only the rows tell which locks, spools and statuses the run needs.

**Fix.** On Linux, the agent examines the first rows without consuming them (`ReadDeferral`), and consumes them just before it writes them to the spool.

**Rejected.** Consuming after the write: a kill in between would count the rows of an anonymous pipe twice. Deferring every read would stop the reader from working in parallel.

**Remainder.** The first row of a stream that joins the run later still waits in memory, which is [N520](N520-joining-stream-unspooled.md).

**Test.** `AgentHandoverTest.theFirstRowsStayInThePipeUntilTheyCanBeSpooled`.
