# N138: a restore abandons the rows of a site that was paused in the backup

Status: open

**Found by** the operator tester, a model. After both files were sent again, the record had 40 of 60 rows. The others were in
`TABLE.abandoned.jsonl`.

**Cause.** The restore loses the later `RESUME`. The paused stream follows the first site that is sent again, and that output is
stable.

**Why it is open.** The restored nodes are equal to ones that never got the `RESUME`, whose queries must not wait for the site. So
no change of the nodes was tried; a fix needs a restore command that tells them. The procedure in `docs/cli.md` now repeats the
lost statements before any input, which keeps every row.

**Tests.** `RestoredPauseTest` has the procedure, and the other order as an expected failure.
