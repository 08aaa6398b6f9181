# N2200: a long tumbling window retains an uncounted object for each batch

Status: fixed

- **Found by** the SQL tester, a model, from reading. The test confirms the missing count; no real node was run out of heap.
- **Cause.** With a `HAVING` on a `MAX` or `MIN`, a scan retains a share of each batch until its window ends. If its filter rejects all rows, the share counted as 0 bytes, so the window never reached the size at which it is aggregated.
- **Fix.** A share counts its own objects.
- **Cost.** None.
- **Test.** `SharedScanTest.scanOfALongWindowRetainsNothingForEachBatchThatItsFilterRejects`.
