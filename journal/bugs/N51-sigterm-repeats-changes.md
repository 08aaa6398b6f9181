# N51: SIGTERM repeated changes behind a slow reader

Status: fixed

The clients tester, a model, found it. 277 alerts were printed twice.

**Cause.** The changes of an event were acknowledged together, and the shutdown waited only 5 s for them.

**Fix.** Each change is written and acknowledged by itself, at two system calls per change. A line that exceeds the atomic size of a pipe
can still be cut off; the next run prints it whole.

**Test.** `StoppedSubscriberTest.stopInsideAnEventRepeatsNoPrintedChange`.
