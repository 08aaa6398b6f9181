# N92: A replica that restarted in a split reported `stable`

Status: fixed

Found by the console tester, a model: for about 1.3 s after a restart, a query that was 51 s behind was `stable`.

A replica was `stable` whenever it had no tentative lane, and it forks one only at its deadline. `OutputRecency` now requires current output, or that no
input waits. A restored state is `correcting` until its first output.

Test: `QueryStatusTest.replicaThatRestartsInASplitIsNeverStable`.
