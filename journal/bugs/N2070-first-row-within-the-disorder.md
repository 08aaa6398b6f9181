# N2070: A first row just before the boundary counted as a proof

Status: fixed

Found by the connectors tester, a model, on real processes. With `--no-spool`, a kill soon after a rotation lost 41 held rows without a hole.

**Cause.** A row within `--max-disorder` of the boundary may have been written after rows that the stream lacks.

**Fix.** For every live input, the first row must be more than `--max-disorder` before the boundary, or be the first row of an earlier input.

**Costs.** Input that repeats only the last moments of its predecessor leaves a gap, unless it has `--on-overlap repeat` or `--from`.

**Tests.** `UnprovenSpanTest.aFirstRowWithinTheDisorderOfTheBoundaryProvesNothing`.
