# N2065: The death of a pipe's producer ended its block

Status: fixed

Found by the connectors tester, a model, on real processes. Half of a shuffled block became stable, and the repeated input failed with CONFLICT.

**Cause.** The end of a pipe advanced the boundary past the last row, also with markers.

**Fix.** With markers, and without `--until` or `--close`, the rows after the last marker stay in the spool, and the command exits with 1. Without a spool they go to a gap file.

**Costs.** A producer that omits its last marker needs `--until` or `--close`.

**Tests.** `UnprovenSpanTest.theEndOfAPipeDoesNotEndABlock`.
