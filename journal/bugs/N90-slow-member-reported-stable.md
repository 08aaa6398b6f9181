# N90: One slow ingest member stopped all output, with the status `stable`

Status: fixed

Found by a review of the code, and shown on real processes by the recovery tester, a model: output was 45 s behind, with no missing input.

## Cause

A stage waits for a busy producer without a limit, and opened no session to another member. Both statuses took "no tentative output" for `stable`.

## Fix

- If one scan alone is busy and behind the stage's deadline, the stage compares the region's members and changes to one that is not busy. Several
  busy scans suggest an overload, which more scans would worsen. For the same reason the interval between comparisons doubles.
- A subscriber reports `correcting`, with a backlog, if its newest input is older than `max_delay` while the producer is busy or its segments arrive late.
- A replica reports `correcting` if it has had no current output for `max_delay` while input waits (`OutputRecency`).

Rows are still late until the change of member, and for as long as every member is slow (K34). A comparison runs the scan on two more members for 1.5 s.

Tests: `SlowNodeTest.anotherIngestMemberReplacesASlowOne` and `QueryStatusTest.outputThatIsBehindForLackOfProcessingTimeIsNotStable`.
