# N220: a stage that an earlier release had ended ignored new streams

Status: fixed

- **Found by** the plan tester, a model.
- **Symptom.** The only veto stream of a staged query was closed under cc10a336, and the next was created after the upgrade. 15 of 15 vetoed detections became stable alerts.
- **Cause.** The fix of N1 looked only at the catalog, where that release marked a scan at the next fence. The stage had ended at the `CLOSE`.
- **Fix.** The check also asks all replicas, and replaces a query of which a stage has ended alone.
- **Test.** `QueryNodesTest`.
