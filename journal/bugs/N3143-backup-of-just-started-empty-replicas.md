# N3143: a waiting `backup` captured replicas that had just started empty

Status: fixed

- **Found by** the tester of the operator's tools, a model, in 3 of 9 commands. The restored record of a filter query had 0 of 9,000 rows.
- **Cause.** That of [N3141](N3141-backup-after-lost-state.md), in the moment before the replicas learn that their input is trimmed.
- **Fix.** The same. It takes the start of the input from the ingest members, not from the replicas.
- **Tests.** Those of N3141. No test has the race itself.
