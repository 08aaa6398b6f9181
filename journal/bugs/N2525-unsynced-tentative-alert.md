# N2525: After a power loss, a printed tentative alert was never withdrawn

Status: fixed

Found by the clients tester, a model, on real processes. `subscribe --changes --state` synced its state only before a command of `--exec`.

**Cause.** The next run did not know the alert.

**Fix.** The state is synced before a group of changes that has a tentative one, as for a webhook. The manual's Java example syncs too.

**Costs.** One sync per such group.

**Tests.** `ChangeDispatcherTest`.
