# N251: A dropped temporal join read later streams

Status: fixed

- **Found by** the history tester, a model: 100 rows instead of 10, and no end of the subscription.
- **Cause.** The drop's fence omitted the versions. With all event streams closed, it found no limit.
- **Fix.** A drop fences all tables of its query. The versions limit the record if no event stream does.
- **Test.** `UnfinishedVersionTest.droppedTemporalJoinReadsNoLaterStream`.
