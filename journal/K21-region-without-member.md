# K21: A region that is cut off as it restarts has no ingest member

Status: open

**Found by.** Known from the project's journal and docs.

**Symptom.** Its sources have no member to send to, and its subscribers are stalled until healing.

**Cause.** The set moves away while the region is down. It returned only after the history had been copied, and a set change needs
the catalog.

**Fix.** Partial: the set now returns as soon as a home node answers, which shrinks the window from the duration of the copy to a
few seconds. Closing it needs evicted holders that accept offers and serve tentative scans without the catalog. That was not
tried.

**Test.** `HomeReturnTest.setReturnsBeforeTheHistoryIsCopied`. Expected to fail:
`HomeReturnTest.regionThatIsCutOffAsItRestartsReceivesItsInput`.
