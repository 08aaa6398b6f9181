# N53: the common type of exact numbers lost values

Status: fixed

- **Found by** the SQL tester, a model.
- **Symptom.** `COALESCE(2000000000000, 1.5)` over a `BIGINT` and a `DECIMAL(10, 6)` gave 1.5. `CASE`, `GREATEST`, `LAG`, `UNION ALL` and `USING` gave NULL.
- **Cause.** `Types.findCommonType` used the 18-digit cap of arithmetic, so the implicit cast overflowed. `COALESCE` tested the cast for NULL, not the value.
- **Fix.** The common type has up to 38 digits, also where a text literal adds fractional digits. If an operand can overflow even that, `COALESCE` tests it
  before the cast, so the result is a counted failure. Join keys keep the capped type: a value that overflows it equals no value of the other type.
- **Cost.** Such a column has a wider type, in 16 bytes and slower to compute.
- **Test.** `MixedTypeTest` (11 cases failed before). `TypePairTest` compares 58 pairs of types with DuckDB.
