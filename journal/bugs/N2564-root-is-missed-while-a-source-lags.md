# N2564: stable lanes that follow a lagging source pass the root of a tree

Status: fixed

- **Found by** the author of the lane protocol, a model, with a directed simulation.
- **Symptom.** While the lag of its versions grew, a temporal join with three partitions kept old versions in its fresh rows.
- **Cause.** A root is the head's stable frontier. An outage stops all stable lanes there, but those that follow a lagging source pass it before the offer arrives. The last stage asked for another such tree only while its stable output stood still.
- **Fix.** A replica reports that tree as lost, and the last stage also asks while its output advances. The next root is about 2 s ahead of the stable lanes, and the head's scans read up to it.
- **Remaining.** Until that tree has caught up, a requested one serves the live input without the history, and its label says so.
- **Test.** `LongLookbackTest.freshRowsHaveVersionsWhileTheirLagGrows`.
