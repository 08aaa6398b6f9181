# N2720: a lack of file descriptors made a node quarantine intact blocks

Status: fixed

- **Found by** the tester of the disk fixes, a model. After 4 s at the limit, readers got a gap until a restart. A drain then copied the gap and deleted the files, in 4 of 4 runs. 322e186d has the gap too.
- **Cause.** `BlockFile` took every I/O error for damage.
- **Fix.** Only a failed checksum or a failed read of the device is damage, as in the ingest log. Any other error fails that read.
- **Test.** `TransientReadErrorTest`.
- **A node exited at the limit.** In one of three runs after that fix, a drain did not end, and a reader got no rows until a restart. The logs of that run are gone, but the exit of the only replica's node has exactly that effect.
  With the limit lowered again and again under live input, a node exited within 25 s: a sync opens the file's directories, and `DiskSyncer` took that error for a failed fsync. It now repeats the opening.
  The same script then passed 15 rounds and a drain. The test is `DiskSyncerTest`.
- **Regression.** [N2842](N2842-unopenable-file-is-never-repaired.md).
