# N3241: the partial repairs of one record blocked `backup` and its readers for minutes

Status: fixed. It came from the last fix of [N248](N248-repair-with-later-stream.md), and no release had it.

- **Found by** the tester of the record's fixes, a model. With 100 gaps, 70 repairs took 307 s. No row was wrong.
- **Causes.** Only the node's scrub deleted a copied repair, one per turn, and further repairs waited for that. Each deletion also voided the peers' refusals of all gaps, which then counted as unresolved damage.
- **Fix.** A record with several repairs deletes the copied ones at each poll. A deletion voids only the refusals of that repair's span.
- **Remaining.** The tester's case took 60 s and 220 s in two runs on a loaded machine, with 106 and 283 logged repairs; the surplus is not explained. Readers wait for their spans meanwhile, and backups need retries: five succeeded within 100 s, and one with a timeout of 20 s failed.
- **Test.** `RecomputedRecordTest.manyPartialRepairsWaitNeitherForTheScrubNorForOtherGaps`.
