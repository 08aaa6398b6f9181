# N2801: after a slowdown, a query of several fragments has no fresh rows while a source sends slower than real time

Status: fixed

- **Found by** the history tester, a model. It is a regression since 322e186d that the fix of N2562 did not cover.
- **Symptom.** After a burst, one site's boundary advances at 0.55 of real time. The other site's rows were up to 70 s late, with spare CPU.
- **Cause.** A slowdown ended for a lagging source only if the commits advanced at 2/3 to 1.5 of real time. That condition keeps ingest members that are short of CPU from counting as such a source.
- **Fix.** Once the stable lane has kept up with the commits for 9 s while one stream lacked the overdue input and another had it committed, the speed does not matter.
- **Failed attempt.** Without that other stream, overload seed 115 started trees in its cold start, and sent 1.31 times its healthy WAN bytes, against a budget of 1.3. With it, that seed's trace is unchanged.
- **Limit.** Rows are late for those 9 s after the query has caught up, against 6 s at a steady lag. If no stream commits in time, the speed still decides.
- **Test.** `LongLookbackTest.headStartsATreeAfterASlowdownWhileASourceSendsAtHalfSpeed`.
