# N2720: a lack of file descriptors made a node quarantine intact blocks

Status: fixed

- **Found by** the tester of the disk fixes, a model. After 4 s at the limit, readers got a gap until a restart. A drain then copied the gap and deleted the files, in 4 of 4 runs. 322e186d has the gap too.
- **Cause.** `BlockFile` took every I/O error for damage.
- **Fix.** Only a failed checksum or a failed read of the device is damage, as in the ingest log. Any other error fails that read.
- **Test.** `TransientReadErrorTest`.
- **Remaining.** The tester's script passed in two of three runs. In the third, under load, a drain after the limit did not end, and a reader got no rows until a restart, after which it had all. That is not traced.
