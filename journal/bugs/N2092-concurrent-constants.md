# N2092: Concurrent SELECTs of large constants stopped the node

Status: fixed

Found by the SELECT tester, a model. 40 clients each selected 12 constants of 1 MB.

**Cause.** A statement without stored input computed its first step without a slot, and then waited for one with that row unreserved.

**Fix.** Such statements take turns at each step, in a queue of their own, and reserve their memory before they wait. Admitting them like readers would have made `SELECT 1` and the catalog queries of SQL tools wait for long scans.

**Cost.** Statements without stored input compute on one thread of a node at a time.

**Tests.** `SelectProcessTest.concurrentConstantsStayWithinTheBudget`.
