# N423: An outage during a status refresh stopped the spooling

Status: fixed

Suspected by a model that read the code.

**Cause.** A status with uncommitted input is requested again, up to 10 times. That ran on the thread that spools, and each request waited for the end of an outage.

**Fix.** `StreamResolver` repeats the request in the background, like the first one.

**Test.** `UncommittedRestartTest.rowsAreSpooledWhileAStaleStatusIsRefreshed`.
