# N382: Subscribers of a failed query waited for a replica that was down

Status: fixed

- **Found by** a model, as a lead. It was reproduced in simulation.
- **Cause.** A subscription needed the reason from every replica, since one that is silent may still run.
- **Fix.** The reason of one replica suffices if the catalog says that the version has failed at or before the subscriber's frontier.
- **Test.** `FailedRecordEndTest.subscriberDoesNotWaitForAReplicaThatIsDown`.
