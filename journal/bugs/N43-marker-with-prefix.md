# N43: A marker with the registry prefix was a bad row

Status: fixed

Found by the connectors tester, a model. The command failed with "the object lacks 'ts'".

**Cause.** The test for a marker did not skip the prefix.

**Fix.** It does.

**Tests.** `KafkaInputTest.aMarkerMayHaveTheRegistryPrefix`.
