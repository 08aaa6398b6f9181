# N702: A query that was placed on a node that was down cannot be continued after a failure

Status: fixed

- **Found by** the tester of the fixes, a model. A node was killed before `CREATE QUERY`, and returned after a burst that failed the query.
- **Cause.** A replica that was assigned before its process started [may have run before](K11-replacement-after-lost-disks.md), and a missing value in the boot memory may have been lost.
  So its delivered end is unknown, and the replacement needs a `start`, as in [N542](N542-failure-after-reboot.md).
- **Not tried,** for lack of time to test it: one more value in the boot memory with the highest query id of which the node can have started a replica.
- **Test.** `FailureAfterRestartTest.queryThatWasCreatedWhileAReplicaWasDownIsReplacedWithoutAGap`, which is expected to fail.
- **Fixed later.** A replica without an entry in the [durable frontiers](../durable-delivery.md) has delivered nothing.
