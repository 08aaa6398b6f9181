# N3424: After a power loss on btrfs, a partly deleted spool stopped the agent

Status: fixed

- **Found by** the connectors tester, a model, on real processes with a btrfs image.
- **Symptom.** Power was lost within 30 s after a restarted agent had deleted its predecessor's spool. That spool came back with `streams.v1` but without its segment files, and every start failed with "the spool is damaged". No row was lost.
- **Cause.** The stream list was unlinked first, but nothing made that durable before the other files were unlinked.
- **Fix.** The directory is synced in between, as that of a capture already was.
- **Costs.** One sync per deleted spool.
- **Test.** `RunDirectoryTest.aDeletionSyncsTheDirectoryAndCanBeRepeated`.
