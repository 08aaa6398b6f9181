# N6: An outdated answer released the only complete copy

Status: fixed

**Found by.** The recovery tester, a model.

**Symptom.** 20,000 acknowledged rows were gone, although a complete copy existed at all times.

**Cause.** `HistoryCopier` kept the answer of a member that copied the history afterwards.

**Fix.** Answers hold for one round over the holders, one epoch and one list of gaps. An evicted holder copies nothing, so its
answer stays true until its release. Cost: if entries are lost everywhere, each set change keeps its predecessors until all of
them have answered.

**Test.** `HistoryLossTest.outdatedAnswerDoesNotCompleteTheHistory`.
