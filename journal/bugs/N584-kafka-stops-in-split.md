# N584: In a split, a Kafka agent stopped reading after 64 MiB

Status: fixed

The clients tester, a model, found it. At 2.7 MB/s, a region that was cut off stalled after 27 s.

**Cause.** A topic had the limit of files, since it has no spool.

**Fix.** It has the limit of spooled input, 16 GiB. Rows that are over a minute old wait for the primary's receipt every 64 MiB, so that a long topic is not copied to the disk.

**Cost.** Unacknowledged live rows take up to 16 GiB in the temporary directory.

**Test.** `KafkaInputTest.liveRecordsAreReadWhileNoneIsAcknowledged`.
