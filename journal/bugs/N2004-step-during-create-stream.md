# N2004: a step that runs during CREATE STREAM is confirmed without the new stream

Status: fixed

- **Found by** the code reviewer, a model, and reproduced by the runtime tester, a model.
- **Symptom.** 290 of 302 acknowledged rows became stable, on both replicas.
- **Cause.** A change of the streams discards the confirmable output that exists. A tentative step that had already started kept its label, which lacked nothing, and added its output afterwards.
- **Fix.** `OutputConfirmer` records output only if its label has the current membership version. The lanes of a single fragment and `ScanLanes` both use that method.
- **Cost.** The stable lane computes one more step for each change of the streams.
- **Test.** `LaneDriverTest.stepThatRunsWhileAStreamIsAddedIsComputedAgain`.
