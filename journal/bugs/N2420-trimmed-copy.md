# N2420: A trimmed copy of a followed file had its held rows recorded twice

Status: fixed

Found by the tester of the agent's fixes, a model, on real processes. `sed -i` removed the first rows of a 4 MB file.

**Cause.** [N2072](N2072-file-replaced-by-a-copy.md) looked only at the copy's first MiB.

**Fix.** It also looks at the last MiB. A copy that is written in place under the path, and has only its header at the first look, is still not recognized.

**Costs.** One more MiB is read per rotation.

**Tests.** `FollowedFileTest.aCopyOfTheLastRowsIsABreak`.
