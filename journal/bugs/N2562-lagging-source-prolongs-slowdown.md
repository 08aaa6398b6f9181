# N2562: after a slowdown, a query of several fragments has no fresh rows while a source lags

Status: fixed

- **Found by** the core tester, a model, from reading. A directed simulation reproduced it.
- **Symptom.** A source began to lag during a shortage of CPU. After the shortage, all rows were as late as that source.
- **Cause.** Three rules withhold a tree until stable output is current or stands still. Output that follows a lagging source does neither. They are `TimelinessRule`, `SlowdownDetector` and `TreeSuspension`.
- **Fix.** Each ends once the stable lane has kept up with the commits for 3 s while some stream lacked the overdue input, and the commits advance at about the speed of time. `Offer` passes that to the last stage, within protocol 6.
- **Failed attempt.** Without the condition on speed, ingest members that were short of CPU counted as a lagging source. Overload seed 115 then started trees in a cold start, and exceeded its WAN budget.
- **Tests.** `LongLookbackTest.headStartsATreeAfterASlowdownDuringWhichASourceBeginsToLag` for the first two. Five simulated delays did not leave a tree suspended, so the third has only `TreeSuspensionTest.lateTreeResumesWhenTheCorrectionFollowsALaggingSource`.
