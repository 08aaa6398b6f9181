# N383: A version without output stayed `finishing` while a replica was down

Status: fixed

- **Found by** a model, as a lead. It was reproduced in simulation.
- **Cause.** `VersionCleaner` waited for every replica to be durable up to the boundary, also if the span was empty. The version held its input meanwhile, and kept its query `outdated`.
- **Fix.** An empty span needs no replica, and makes no query outdated.
- **Tests.** `EmptyVersionTest`; `OutdatedPlanTest`, which again waits only 1 s after a replacement.
