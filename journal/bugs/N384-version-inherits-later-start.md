# N384: A replacement omitted its open windows after a version with a later start

Status: fixed

- **Found by** the history tester, a model: a rollback from a `THROTTLE` version with a `start` to a window query lacked the open window, with no error.
- **Cause.** A version with an unbounded lookback stores a later start, and each successor took that for the start of the query, before which windows may be omitted.
- **Fix.** `QueryIdentityEntry` keeps the first version's start. A bounded successor gets it. An unbounded one keeps its predecessor's, and its boundary moves past the windows that this omits.
  A recomputation keeps the start of its own version. For a query that an earlier release replaced, the oldest retained version gives the start.
- **Test.** `UnboundedReplacementTest.successorDoesNotOmitAWindowThatBeganBeforeTheStartOfItsPredecessor`.
