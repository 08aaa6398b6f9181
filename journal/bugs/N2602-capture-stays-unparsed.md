# N2602: A successor without a selection left a capture unparsed

Status: fixed

Found by seed 40035 of the incidents of `AgentFaultTest`. The agent of a named pipe failed at a bad row, with 88 further rows in its capture. Its successor sent none of them, and left their span as a hole. The rows stayed in the spool.

**Cause.** A capture without a selection belongs to the streams of its parsed rows, and a run recovered captures only with its first streams. The successor began with another stream.

**Fix.** A run first parses every capture of its own socket or named pipe. It also parses the captures of each stream that joins it later. Its own streams and open spools then count as those of another agent.

**Rejected.** Parsing every capture at each start. An unrelated agent would take the capture of an anonymous pipe from its successor, which then leaves a gap.

**Costs.** If the successor has another input, the unparsed rows of a stream that it already sends are bad rows. If it has opened a spool that also has the joining stream, the capture waits for the next run of that stream, since its parser would wait for that spool.

**Tests.** `AgentHandoverTest.aSuccessorThatBeginsWithAnotherStreamParsesTheCapture` and `.anUnchangedCommandThatBeginsWithAnotherStreamParsesTheCapture`.
