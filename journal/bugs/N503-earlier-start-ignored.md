# N503: An unbounded replacement ignored a start before that of its predecessor

Status: fixed

- **Found by** the record tester, a model: a failed `THROTTLE` version with a `start` could be continued by SQL with a 1 h window only after a gap of 1 h, although all input was retained.
- **Cause.** An unbounded version never started before its predecessor, and since N384 its boundary moves past the windows that this omits.
- **Fix.** An explicit `start` applies, back to the start of the query. The refusal of the statement without one names that remedy.
- **Rejected.** Moving the start back by default. That would undo the operator's limit on the input, and can shift the phase of a `THROTTLE`.
- **Test.** `UnboundedReplacementTest.requestedStartMayPrecedeThatOfThePredecessor`.
