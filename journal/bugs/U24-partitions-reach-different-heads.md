# U24: no tentative version has both partitions of a stage

Status: open

- **Found by** [the model of later stages](../later-stages-model.md), and now reproduced in the simulation.
- **Symptom.** A source is silent, and a partial split leaves two nodes between the partitions of the first stage. Stable output would pass, but each tentative version omits one partition, and its label says so. In the simulation that ended after 10 s.
- **Cause.** A tree has one head, and a partition that cannot reach it is omitted. It is N841's cause.
- **Fix.** That of N841 passed the test, and is undone. Otherwise, the scan output of a head would have to reach a partition through its consumer.
- **Test.** `DistantHeadTest.tentativeOutputHasPartitionsThatDoNotReachEachOther` is expected to fail.
