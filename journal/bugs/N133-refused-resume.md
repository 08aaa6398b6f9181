# N133: a refused RESUME took effect in other regions

Status: fixed

**Found by** the history tester, a model.

**Cause.** All partitions were called at once, and each checked only its own streams.

**Fix.** The statement first asks every primary for its closed streams, and decides before any change. A group with a closed
stream is now also refused within one region, where it had reported that stream as active.

**Cost.** One more round trip for `RESUME`.

**Test.** `PausedStreamTest.refusedGroupResumesNoStreamOfAnotherRegion`.
