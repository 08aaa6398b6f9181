# N2021: On the majority's side of a split, `export` omitted delivered rows

Status: fixed

Found by the history tester, a model. `export` exited with 0 and had 420 of the 427 rows that the replica beyond the split had delivered.

**Cause.** One reachable member per partition counted as access to all committed input. A remote member learns of a commit one round trip after it has synced the entry.
The reachable replica could also still be catching up.

**Fix.** While a replica is silent, the end of the record is known only if another has reached a [confirmed](N2020-export-after-restart.md) frontier or the recorded end of a failed or dropped query.

**Failed attempt.** It first also accepted a `stable` replica under live input. That was [N2381](N2381-export-trusts-stable-survivor.md).

**Test.** `LaggingRecordTest.frontierOnTheMajoritySideIsALowerBoundWhileTheSourcesRegionMayHaveDeliveredMore`.
