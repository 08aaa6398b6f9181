# N2342: A `PAUSE` that was repeated during the hold abandoned acknowledged rows

Status: fixed

Found by the operator tester, a model, who followed the manual. The record had 110 of 160 rows, although the files with the others were sent again.

**Cause.** The pause began at the backup's frontier. The held cluster accepts no input, so the lost rows could not have been sent before it.

**Fix.** During the hold, `PAUSE` and `CLOSE` of an active stream are refused, with the order to follow. The pause of a paused stream can still be repeated, and a stream can be created paused.

**Test.** `RestoreTimeTest.activeStreamKeepsItsLostSpanOpenDuringTheHold`.
