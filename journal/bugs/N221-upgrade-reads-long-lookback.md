# N221: the automatic replacement of a long lookback delayed alerts, or hid the old plan

Status: fixed

- **Found by** the plan tester, a model.
- **Symptom.** Replacing four one-hour frames over 12 million rows made live rows 37 s late. With a lookback beyond the retention, the boundary was 22 hours ahead, and the query was `running` on its wrong plan. No release had it.
- **Cause.** The fix of K14 ended the old version before the new one had read its lookback, and reported the problem of the latest version only.
- **Fix.** A lookback over 5 minutes moves the boundary ahead by the excess, unless the query ignores streams (N1). A query is `outdated` until its old version has finished.
- **Cost.** Such a query keeps its former plan for up to one lookback.
- **Test.** `UpgradedMembershipTest.planWithALongLookbackIsReplacedWithoutReadingALongBacklog`.
- **Reverted in part** with the fix of [K14](K14-stored-plans.md): the later boundary kept wrong stable rows. Such a query is late once instead.
