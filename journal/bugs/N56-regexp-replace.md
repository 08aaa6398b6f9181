# N56: `REGEXP_REPLACE` corrupted text

Status: fixed

- **Found by** the SQL tester, a model.
- **Symptom.** A named group outside the match became `null`, and an empty match split a character above U+FFFF.
- **Cause.** RE2/J's `appendReplacement` appends a null group, and its `find` advances by one UTF-16 unit.
- **Fix.** The search advances by code point. Setting its start resets the append position of the library, so `ReplacementTemplate` expands the
  replacement. Stored plans keep the former function, because their replicas must agree on a replay (K14).
- **Test.** `ExpressionTest.evaluatesExactly`.
