# N191: segments of many streams for one span stopped every ingest member

Status: fixed

Found by the size tester, a model. 60 streams each sent 5 MB for the same minute. A query over them ended all members with `OutOfMemoryError`, also after a restart.

**Cause.** `MemberView.readBacklog` loaded every entry that overlaps a step before it sliced any.

**Fix.** It reads groups of about 8 MiB, and slices each before it reads the next.

**Cost.** The groups are read in sequence. Each step still decodes every overlapping segment, so such a backlog is slow.

**Test.** `WideRowStepTest.replayDoesNotHoldAllOverlappingSegments`.
