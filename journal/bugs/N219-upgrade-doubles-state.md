# N219: the replacement of outdated plans failed healthy queries

Status: fixed

- **Found by** the plan tester, a model.
- **Symptom.** With one site silent for 30 s after an upgrade, 3 of 8 queries exceeded their node's memory quota. No release had it.
- **Cause.** The fix of K14 replaced all queries at once, and no old version could finish, so all state was held twice.
- **Fix.** A replacement waits while its nodes hold over 1 MiB for finishing versions. Waiting for every finishing version would let one idle table block all others.
- **Cost.** A node still needs spare quota for one copy of its largest outdated query.
- **Test.** `UpgradedMembershipTest.queriesWithLargeStateAreReplacedOneAtATime`.
