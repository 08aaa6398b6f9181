# N2700: unused reference tables failed running queries

Status: fixed. It came from the [heap budget](../heap-budget.md), and no release had it.

- **Found by** the tester of the runtime's fixes, a model, on real processes.
- **Symptom.** After 12 loads of reference tables that no query read, two of five queries with 60 MiB of state failed for good, at 94 MB of live heap. A later load got 503 at every retry.
- **Cause.** The budget counted twice the JSON of every catalog entry, although a reference table stays deflated until it is used. Stable state got only what that left, and no large request passed on a node beyond its budget.
- **Fix.** An entry counts as it is held. Stable state yields only once the lasting holders exceed 5/6 of the heap. One large request at a time always passes, and tentative lanes always get a 32nd of the heap.
- **Tests.** `SharedHeapTest.unusedReferenceTablesFailNoQuery`, `MemoryGuardTest` and `MemoryBudgetTest`.
