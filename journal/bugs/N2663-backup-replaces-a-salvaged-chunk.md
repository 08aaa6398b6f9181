# N2663: `backup` replaced the last intact copy of acknowledged input

Status: fixed

- **Found by** the tester of the record's fixes, a model. 322e186d has it too.
- **Cause.** A node salvages a damaged chunk, and its log counts as complete once no holder has the gap. The remaining files pass their checksums.
- **Fix.** A capture has the gaps of its logs. One that has not expired is refused if the previous backup has an entry of it.
- **Cost.** After such a loss, backups need a new directory.
- **Test.** `FileVerifierTest.lostEntriesAreRefusedIfThePreviousBackupHasOne`. Only the tester's script covers the path from the node.
