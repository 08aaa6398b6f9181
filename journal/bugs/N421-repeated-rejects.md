# N421: Each restart repeated its lines in `--rejects`

Status: fixed

Found by a model that reviewed `AgentFaultTest`, whose audit removed these duplicates.

**Cause.** Live input appends to the file, and a restart reads a followed file, a topic or a repeated pipe again.

**Fix.** A run loads the file once its predecessor has ended. Each line cancels one rejection with the same input, line number and text. A socket repeats nothing, and loads nothing.

**Cost.** The file is read at each start.

**Tests.** `RepeatedRejectionTest.repeatedInputAddsOnlyItsNewBadRowsToTheRejectsFile`. `RowAudit` now counts every line.
