# N106: Trimming many entries at once dropped digests

Status: fixed

**Found by.** A review of the code by a model.

**Symptom.** A resend of one of the last 262,144 trimmed entries got `TRIMMED` instead of being compared.

**Cause.** One step stored the digests of its last 65,536 entries, and none while the previous file was being synced.

**Fix.** A step trims only as far as it can store digests, unless the disk is full.

**Test.** `LongLogTest.trimmingManyEntriesKeepsAllTheirDigests`.
