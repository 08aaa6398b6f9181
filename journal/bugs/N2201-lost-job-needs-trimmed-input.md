# N2201: a lane that stops within a job can need input before its checkpoint

Status: fixed

- **Found by** the history tester, a model, from reading. One run with 8 lost jobs did not show it.
- **Cause.** A job that includes the stage returns a state only at its end. After any earlier slice, the lane dropped its operators and would warm up from one lookback of the stage before that slice's end. Within 1 s of the checkpoint, that precedes the input which ingest retains for it. If the job was then lost, the query could have had a gap.
- **Fix.** The lane keeps its operators unless a warm-up from empty state begins later, so the start of the input that it needs never moves back.
- **Cost.** None.
- **Test.** `LaneDriverTest.laneThatStopsWithinAJobNeedsNoInputBeforeThatOfItsCheckpoint`.
