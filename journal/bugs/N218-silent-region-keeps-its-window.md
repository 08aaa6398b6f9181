# N218: a tentative window omitted a silent region's acknowledged rows

Status: fixed

- **Found by** the history tester, a model.
- **Symptom.** A region's only site sent 15 s of a 20 s window and fell silent. The coincidence alert came only with the correction.
- **Cause.** The region's scan holds the partial aggregate until its own input passes the window's end.
- **Fix.** When such a window is due, the consumer fetches it from the stalled scan as tentative output (`OpenWindows`). Advancing the scan itself was rejected: scans share their input, so one query's progress would end the stall of another. Emitting the window early was rejected too: it would hide the rows of a source that returns before the window's end.
- **Cost.** Each consumer has the open windows recomputed from the ingest log once per silence.
- **Test.** `SilentProducerTest.windowHasTheCommittedRowsOfASilentRegion`.
