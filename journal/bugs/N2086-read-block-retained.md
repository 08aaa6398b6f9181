# N2086: each record that was read retained its last block

Status: fixed

- **Found by** the stress tester, a model. A replica exited when one client had read 60 idle records of 3.7 MB.
- **Cause.** Each feed held its last block strongly if that was under 4 MiB, and no quota counted it.
- **Fix.** The second, strong cache is deleted. The one that remains is a soft reference.
- **Cost.** A block is read again if the collector has needed its memory.
- **Test.** `FeedMemoryTest.idleFeedDoesNotRetainTheBlockThatWasReadLast`.
