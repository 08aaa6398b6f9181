# N2026: A cut-off node answered from a dropped reference table or view

Status: fixed

Found by the SELECT tester, a model. In a split, a reference table had its old row; while it healed, 10 of 30 statements used the old SQL of a view.

**Cause.** Only the entry of a stream table was compared with the confirmed catalog.

**Fix.** If its snapshot is unconfirmed, a statement compares every table, view and reference table that it names before it reads.

**Cost.** Availability: a node without a catalog majority serves no reference table.

**Tests.** `SelectWithoutMajorityTest`.
