# N2085: one reader of a well-compressed record stopped its node

Status: fixed

- **Found by** the stress tester, a model. A block of 64 KiB held 130 results of 3.8 MB, mostly NULL columns.
- **Cause.** A reader's step was one block, whatever its decoded size. A later stage had the same rule, and `Overlay` decoded 48 KiB of tentative segments to merge them.
- **Fix.** A payload knows a bound of its decoded size from its row and column counts. All three stop at 4 MiB of that.
- **Cost.** More, smaller events for such a record.
- **Test.** `FeedMemoryTest.stepOfAWellCompressedBlockEndsAtItsDecodedSize`, `.spilledTentativeSegmentsAreNotMergedBeyondADecodingStep`.
