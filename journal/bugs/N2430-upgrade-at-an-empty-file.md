# N2430: The position of 322e186d in a file without a record does not continue

Status: documented

Found by the tester of the agent's fixes, a model, on real processes. The upgrade left a gap although the file was unchanged.

**Cause.** That position has neither the size nor the content, so it cannot rule out a truncation ([N427](N427-unseen-rotation.md)).

**Fix.** None. The upgrade step is `--from boundary` for the first run.

**Costs.** One gap without that step. No row is lost.

**Tests.** The tester's script, which needs the earlier release.
