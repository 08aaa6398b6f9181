# N3140: `backup` took a truncated record file for intact

Status: fixed

- **Found by** the tester of the operator's tools, a model. The restored record had 8,000 of 13,000 rows, although the other replica was complete.
- **Cause.** Output logs do not advance their sync marker, so a truncation looks like a torn tail. The fix of [N2662](N2662-backup-replaces-a-record-that-lacks-a-file.md) then took a sealed file's span from its name.
  It also accepted a gap without a damaged file at once, as that of an empty or missing file.
- **Fix.** The spans come from the blocks, and a sealed file that lacks a part of its span is damaged. Any gap makes the backup try the other replicas, unless the previous backup has that gap too.
- **Cost.** Each backup reads the stored blocks of the output logs once more. A permanent gap costs one attempt per replica: once, or in each backup if it ends its version ([N3300](N3300-permanent-gap-blocks-backup.md)).
- **Tests.** `FileVerifierTest.truncatedSealedFileNeverReplacesItsIntactCopy` and `.firstBackupTakesAnIncompleteRecordOnlyAtTheSecondAttempt`.
