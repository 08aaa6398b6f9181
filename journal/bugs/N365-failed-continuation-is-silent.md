# N365: Subscribers did not get the failure of a continuation

Status: fixed

- **Found by** the developer of the fix of [N253](N253-failed-replaced-version.md), a model: subscribers waited without an error.
- **Cause.** A failure reaches subscribers from the replicas that they read, and they read a continuation through the replicas of its version.
- **Fix.** The description of a query's versions lists the failed spans. A subscriber that has reached one ends with the reason at its next description, within about 15 s.
- **Test.** `ContinuedVersionTest.subscriberGetsTheFailureOfAContinuation`.
