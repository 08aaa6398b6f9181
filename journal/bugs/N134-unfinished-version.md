# N134: A replaced version was deleted while it was still finishing

Status: fixed

- **Found by** the history tester, a model: the subscription ended with `not_found`, and its tentative rows were never corrected.
- **Cause.** The new version's retention deleted earlier versions, although a silent site kept one from finishing.
- **Fix.** A version is not trimmed while an earlier one holds input, and only its trimming deletes the earlier ones.
- **Test.** `SlowReaderRetentionTest.retentionWaitsForAnEarlierVersionThatIsStillFinishing`.
