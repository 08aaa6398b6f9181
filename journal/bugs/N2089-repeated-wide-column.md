# N2089: A repeated wide column stopped the node

Status: fixed

Found by the SELECT tester, a model. A statement of 1.3 kB selected a value of 1 MB 400 times.

**Cause.** The repetitions share one array, so no quota counted them, and the HTTP handler encoded a whole batch in memory.

**Fix.** Repetitions count, and divide the batch. The handler sends its buffer whenever it is full, also within a row, whose JSON can be six times its size.

**Tests.** `OneShotQueryTest.repeatedColumnsAndResultsOfSubqueriesCountAgainstTheQuota`; `SelectProcessTest.rowWhoseTextExceedsTheHeapIsStreamed`.
