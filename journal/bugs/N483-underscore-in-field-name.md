# N483: the field `_x` was read as the column `x`

Status: fixed

- **Found by** the SQL tester, a model. A JSON key `_source` filled the column `source`, and a file with both `_RAJ2000` and `RAJ2000` was refused.
- **Cause.** `FieldNames.normalizeName` dropped leading, trailing and repeated underscores.
- **Fix.** It keeps them. Only a run of separators with a space or a hyphen becomes one underscore.
- **Test.** `DelimitedInputTest.underscoresArePartOfAFieldName`.
