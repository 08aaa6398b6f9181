# N2800: while a source lags, the fresh rows of several fragments never get another source's backlog

Status: fixed

- **Found by** the history tester, a model. It is a remainder of N2303 and N2440, and 322e186d has it too.
- **Symptom.** A is silent for 35 s, and B begins to lag meanwhile. After A's return, fresh rows with a lookback over 15 s lacked A's backlog for that whole lookback. A temporal join kept a superseded version. The label named A.
- **Cause.** The lane that follows B read A again, so its earlier absence of A did not make it stale, and each refresh continued it. In one fragment the stable lane passes such a lane, but a root never steps.
- **Fix.** In a tree, a refresh also leaves out a lane that lacks committed input of a stream which it reads again. The existing rule then starts a successor.
- **Cost.** One more successor after such a return.
- **Test.** `LongLookbackTest.freshRowsGetTheBacklogOfOneSourceWhileAnotherLags`.
