# U23: tentative rows lack reachable input after a storm

Status: one cause is fixed; the rest is K31

- **Found by** an audit of the journal by a model.
- **Symptom.** 670 inexact rows on 300 nodes, and 84 in another storm.
- **Cause.** A delayed trailing lane became backlog and yielded, so late input stayed absent for a whole window ([long lookbacks](../long-lookbacks.md)). Such a lane now keeps its priority.
- **Check.** The storms that were run with that change had no inexact row. They were not repeated on the present code. A trailing lane that lacks processing time can still leave input absent, which K31 describes.
- **Tests.** `StepPolicyTest.delayedTrailingLaneKeepsItsPriorityWhileNewOutputLacksItsInput`, and K31's.
