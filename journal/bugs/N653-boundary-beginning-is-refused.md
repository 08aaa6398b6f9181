# N653: The boundary `beginning` of a replacement's reply is refused as an option

Status: fixed

- **Found by** the developer of the fix of N603, a model.
- **Symptom.** A replacement before any input replies `replaced query q at beginning`. Repeating it after a restore with `boundary = 'beginning'` fails with `'beginning' is not a valid TIMESTAMP`.
- **Cause.** `QueryReplacer` prints the boundary with `Timestamps.format`, which names the sentinel. `StatementParser` accepts only a timestamp.
- **Fix.** None was attempted. Before any input, the statement without `boundary` also replaces at the beginning.
- **Test.** `RepeatedReplacementTest.boundaryOfAReplacementBeforeAnyInputIsAccepted`, expected to fail.
- **Closed.** The option accepts `beginning`, and is refused like any other boundary once the output may have passed it.
