# N270: An unmounted spool was skipped in silence

Status: fixed

Suspected by a model that read the code, and reproduced by the test below. The next run declared the span of the spooled rows empty.

**Cause.** Only the spool directories were listed, and a missing one looked like one without runs.

**Fix.** `SpoolRegistry` keeps a file per spool next to the stored boundaries, from before its first row until just before its deletion. A run
fails if a registered spool of one of its streams is in no known directory.

**Costs.** After a spool is lost for good, the operator must delete the file that the message names.

**Tests.** `AgentHandoverTest.aMissingSpoolStopsItsStreamsUntilItIsBack`, `aLostSpoolIsIgnoredOnceItsRegistrationIsDeleted`.
