# N28: `--follow` missed a truncation

Status: fixed

Found by the connectors tester, a model. A file rewritten with longer content was read from the old offset, which skipped 100
rows.

**Cause.** Only the file key and size were compared.

**Fix.** After each read, the 4 KiB before it must be unchanged.

**Costs and limits.** One more `stat` and read per read.

**Tests.** `UnboundedInputTest.aFollowedFileThatIsRewrittenToALargerSizeFails`.
