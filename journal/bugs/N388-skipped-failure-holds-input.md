# N388: A failure that a replacement skipped held the input and the frontier for good

Status: fixed

- **Found by** the history tester, a model: after a replacement with a `start` beyond the failure, the table was never trimmed, and an export of later rows was empty.
- **Cause.** The old version got the span up to that start, failed again, and stayed `failed`.
- **Fix.** It is drained as after a drop: it runs once more, and releases its input if it fails. Readers get the gap as an error, and `RESUME` tries it again.
  A start in the future still keeps the version, since a later replacement may cancel that boundary. So does a version that cannot tell how much it has delivered.
- **Test.** `SkippedFailureTest`.
