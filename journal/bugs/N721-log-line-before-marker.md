# N721: A log line and a marker before the first row discard a TCP connection

Status: fixed

The final tester, a model, found this remainder of [N663](N663-first-line-discards-connection.md). The connection's later rows were in neither the record nor `--rejects`.
A log line before indented objects has the same result.

**Cause.** A line before the format is known may be a row without its header, so no marker may pass it, and the input fails.

**Not attempted.** It was found too late for a fix to be tested. Such lines could become bad rows at the marker.

**Test.** `UnboundedInputTest.aLogLineAndAMarkerMayPrecedeTheFirstObjectOfAConnection` is expected to fail.

**Closed** by [the redesign](../agent-continuity.md). Lines before the format of a connection is known are bad rows, and it stays open. `UnboundedInputTest.aLogLineAndAMarkerMayPrecedeTheFirstObjectOfAConnection`.
