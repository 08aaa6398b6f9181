# N367: The failed continuation of a dropped query could not be resumed

Status: fixed

- **Found by** the record tester, a model: after `DROP QUERY` the rest of the span was a gap, and `ALTER QUERY ... RESUME` with a larger heap did nothing.
- **Cause.** The drop ends a failed continuation, so that it releases its input. Nothing computed its span after that.
- **Fix.** A repair does, since [N366](N366-continued-span-not-recomputed.md). If that fails too, the span is a gap until `RESUME` deletes the repair, which starts another.
- **Test.** `ContinuationRepairTest.resumeCompletesTheFailedContinuationOfADroppedQuery`.
