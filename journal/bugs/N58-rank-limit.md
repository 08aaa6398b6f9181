# N58: a rank limit beyond 64 bits wrapped

Status: fixed

- **Found by** a model that checked the code against public bug reports.
- **Symptom.** `ROW_NUMBER() ... <= 18446744073709551615` kept one row of three.
- **Cause.** `BigDecimal.longValue` in `RankLimit`.
- **Fix.** The limit is clamped first. The other conversions of literals in the planner already check their range.
- **Test.** `RowLimitTest.rankLimitBeyond64BitsDoesNotWrap`.
