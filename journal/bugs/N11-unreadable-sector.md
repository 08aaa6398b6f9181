# N11: A sector that returns EIO was never repaired

Status: fixed

**Found by.** The durability tester, a model.

**Symptom.** The scrub only logged the error. In the last chunk, the copy could not be opened.

**Cause.** Only a failed checksum counted as damage.

**Fix.** A failed read of an open file throws `UnreadableDataException`, which `RecordFile` treats as an invalid record, in every
format. A failure to open a file is still no damage.

**Test.** `DamagedEntryTest.unreadableSectorIsRepaired`.
