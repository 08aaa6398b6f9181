# N603: after a restore, a hole stayed before the first row of a followed file

Status: fixed

**Found by** the operator tester, a model. The file had every lost row, but queries waited at the span before its first row. The developer of the sources, a model, found the same cause.

**Cause.** No input covers that span, so a run stores it as empty. With a spool, it did so only in the periodic write after the acknowledgement.
An agent that was stopped within that second left its boundary in the spool, without the empty span.

**Fix.** With a spool too, an empty span is stored before the rows that follow it are sent. An agent that is stopped before its first row can still
lose the last second of its empty span, which is then a hole after a restore.

**Cost.** One more synced write when a run begins or a stream joins it.

**Test.** `RestoredClusterTest.theGapBeforeTheFirstSpooledRowIsKnownAsEmpty`.
