# U41: A 4xx blocks a webhook, and a paused publisher keeps its standby out

Status: ruled out

It was listed from the manual, by a model. Neither part loses or changes an alert, and each alternative would.

- Changes arrive in order and none is skipped. A publisher cannot tell a receiver that will never accept a change from one whose credential has expired, so skipping after any number of attempts loses alerts in the second case. Each refusal is reported, and the receiver discards a change with a 2xx.
- A standby cannot stop a paused publisher, which would continue to write the same state file and to post earlier changes after later ones. The lock ends with the process, so a kill lets the standby take over. The paused one renews no lease, so the record waits for only 60 s and its `retention`; the publisher then fails with `not_found`, and skips nothing.

HTTPS has now been run, which found [N2146](N2146-webhook-trust-store.md). A standby on another machine has still not been tried.
