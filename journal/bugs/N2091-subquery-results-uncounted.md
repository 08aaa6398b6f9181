# N2091: Results of scalar subqueries stopped the node

Status: fixed

Found by the SELECT tester, a model. One statement had 40 subqueries of 4 MB.

**Cause.** Their account was closed when each had been computed, although the statement kept them as literals.

**Fix.** One account counts each use of a result until the statement ends.

**Tests.** `OneShotQueryTest.repeatedColumnsAndResultsOfSubqueriesCountAgainstTheQuota`.
