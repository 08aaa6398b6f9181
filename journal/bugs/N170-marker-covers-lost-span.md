# N170: A marker declared a lost span empty

Status: fixed

Found by the source tester, a model. After a restore, 40 of 350 acknowledged rows stayed missing.

**Cause.** N41's fix took a marker as the start of the covered input, although rows after its time may precede it.

**Fix.** Only rows and a topic's acknowledged time start the covered input.

**Tests.** `RestoredClusterTest.aMarkerDoesNotDeclareTheLostSpanAfterItEmpty`.
