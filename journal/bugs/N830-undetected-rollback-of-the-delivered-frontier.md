# N830: An undetected rollback hides delivered rows from a replacement

Status: fixed

- **Found by** the developer of the [durable frontier](../durable-delivery.md), a model. That change introduced it; before, every reboot made the end unknown.
- **Symptom.** Every replica that had delivered a span returns with an earlier disk after a reboot, and fails before that span, as with less memory. A replacement then redefines the span.
- **Cause.** These disks equal those after a power loss before the span was read, where [N542](N542-failure-after-reboot.md) required the replacement to succeed.
- **Fix.** A stored frontier that the boot memory does not confirm is only a lower bound, until the replica has caught up with live input. The replacement is refused in both histories,
  and names that bound. The operator, who can tell them apart, gives it as `boundary`, and the record has no gap.
- **Not built.** A witness on another node before each delivery. It adds a round trip, and stable output would need a second reachable node.
- **Test.** `FailureAfterRestartTest.replacementIsRefusedAfterARollbackWithAReboot`.
