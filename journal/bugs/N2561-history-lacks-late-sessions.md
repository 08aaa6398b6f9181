# N2561: a restarted head's history lacks the streams whose sessions open later

Status: fixed

- **Found by** the author of the lane protocol, a model, with a directed simulation.
- **Symptom.** After a head restarted in an outage, its tentative rows lacked a reachable table's input from the start of the outage until the restart, and did so until healing. The label named it.
- **Cause.** The lane for the history was forked before all input sessions had opened, and read the outage without those streams. Its parent is the stable lane, which the outage blocks, so nothing replaced it.
- **Fix.** If streams that it omitted at its start have been available for 1 s while others are not, the history is read again.
- **Cost.** One further reading for each such return.
- **Test.** `LongLookbackTest.restartedHeadReadsTheHistoryOfStreamsWhoseSessionsOpenLater`.
