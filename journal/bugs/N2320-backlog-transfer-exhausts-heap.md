# N2320: the backlog of several tables exhausted the heap of both home members

Status: fixed

- **Found by** the core tester, a model, in the [recovered fixes](../recovered-work.md). Eight tables with segments of 2 MB stopped both nodes within 4 s of healing. 322e186d survived that run.
- **Cause.** Each transfer limited its unsent blocks by count, whatever their size, and nothing was shared between the partitions of a node.
- **Fix.** `TransferMemory` admits a sixteenth of the heap for all of them, in turns. A primary also divides one window among its transfers to the same backup.
- **Cost.** None for one partition per node. Several share the throughput that one had.
- **Test.** `TransferMemoryTest`, which shows the limit but no real heap. The tester's script shows that.
