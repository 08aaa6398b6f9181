# N245: A restore from before the first table reused query ids

Status: fixed

- **Found by** the developer of the fix of [N19](N19-query-id-reused-after-restore.md), a model. A reader could resume in another query with the same id.
- **Cause.** The restored process created the schema, and so did not count as younger than it.
- **Fix.** A schema that is created by a process which started with a stored catalog gets ids from the clock. Only a coordinator with an empty disk starts at 1.
- **Test.** `RestoredQueryIdTest`.
