# U41: A 4xx blocks a webhook, and a paused publisher keeps its standby out

Status: both are ruled out; the loss of rows behind a paused publisher is fixed

It was listed from the manual, by a model.

- Changes arrive in order and none is skipped. A publisher cannot tell a receiver that will never accept a change from one whose credential has expired, so skipping after any number of attempts loses alerts in the second case. Each refusal is reported, and the receiver discards a change with a 2xx.
- A standby cannot stop a paused publisher, which would continue to write the same state file and to post earlier changes after later ones. The lock ends with the process, so a kill lets the standby take over.
- **A wrong claim.** The first ruling said that neither part loses an alert. The agent tester, a model, pointed out that a paused publisher renews no lease. After 60 s and the `retention`, its unposted rows were trimmed while a healthy standby waited, and both then failed with `not_found`.
- **Fix.** The publisher writes its position into the lock file, and the standby leases the record from there.
- **Cost.** One unsynced write of 16 bytes per event. `AlertSubscriber` has a listener for that position.
- **Test.** `WebhookTest.standbyLeasesTheRecordWhileThePublisherIsPaused`.

HTTPS has now been run, which found [N2146](N2146-webhook-trust-store.md). A standby on another machine has still not been tried.
