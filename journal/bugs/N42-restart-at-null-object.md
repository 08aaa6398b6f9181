# N42: A restart failed at a record with a null object

Status: fixed

Found by a model that checked the code against public bug reports and library sources. Every restart reported that `candidate.ra`
does not exist.

**Cause.** The first record after the offset supplied the keys of `set`.

**Fix.** A resumed partition adds the keys without which `set` does not compile.

**Tests.** `KafkaInputTest.aRestartAcceptsAFirstRecordWithoutTheKeysOfSet`.
