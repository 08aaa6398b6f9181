# N91: The loss of every replica was `stable` while a replacement waited for its boundary

Status: fixed

Found by the dataflow tester, a model. The subscriber and the status request both asked only the latest version, which was healthy but had no
output due for an hour.

The subscriber now asks the first version that has not reached the end of its span. `QuerySummary` derives the status from all versions between the
stable frontier and the live edge, and lists the missing input and blockers of each.

Test: `QueryStatusTest.lossOfEveryReplicaIsAStallWhileAReplacementWaitsForItsBoundary`.
