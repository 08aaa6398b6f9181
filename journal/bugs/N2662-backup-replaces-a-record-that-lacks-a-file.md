# N2662: `backup` replaced an intact record by one that lacked a file

Status: fixed

- **Found by** the tester of the record's fixes, a model. The restored record had 0 of 600 rows.
- **Cause.** The fix of [N2544](N2544-backup-replaces-a-renamed-file.md) looked for lost spans only beside a file that fails its checksums. A file may also be empty, missing, or taken out of use by its node.
- **Fix.** The spans of every record are compared with the status at its capture. A gap without a damaged file may be permanent, so it is refused only if the previous backup has those rows.
- **Cost.** Each backup decodes the newest file of each log. The others have their spans in their names.
- **Test.** `FileVerifierTest.missingOrEmptyFileNeverReplacesItsIntactCopy`.
