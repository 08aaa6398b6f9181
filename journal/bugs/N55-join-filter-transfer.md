# N55: a filter was copied to a join key of another type

Status: fixed

- **Found by** the SQL tester, a model.
- **Symptom.** `CAST(a.ts AS VARCHAR) LIKE '%.250'` was also applied to an equal `TIMESTAMP(6)`, so the join lost its row.
- **Cause.** `JoinConjuncts.transferFilters` took keys of one representation for keys of one type.
- **Fix.** It requires equal types.
- **Test.** `MixedTypeTest.filterOfJoinKeyKeepsItsType`.
