# N2602: A successor without a selection leaves a capture unparsed

Status: open

Found by seed 40035 of the incidents of `AgentFaultTest`. The agent of a named pipe failed at a bad row, with 88 further rows in its capture. Its successor sent none of them, and left their span as a hole. The rows stayed in the spool.

**Cause,** by reading. A capture without a selection belongs to the streams of its parsed rows, and a run recovers captures only with its first streams. The successor began with another stream.

**Not tried.** Recovering the captures of each stream that joins a run. An agent with `--stream`, `--site` or `--all-streams` is not affected.

**Tests.** `AgentHandoverTest.aSuccessorThatBeginsWithAnotherStreamParsesTheCapture` is expected to fail.
