# U24: no tentative version has both partitions of a stage

Status: fixed for paths of up to two relays; the rest is [K28](K28-two-relays.md)

- **Found by** [the model of later stages](../later-stages-model.md), and reproduced in the simulation.
- **Symptom.** A source is silent, and a partial split leaves two nodes between the partitions of the first stage. Each tentative version omitted one partition for 10 s, and its label said so.
- **Cause.** A tree has one head, and a partition that cannot reach it is omitted. It is N841's cause.
- **Fix.** That of N841: the partition reaches its ingest members through a relay, and tries them as the second relay to the head.
- **Remaining.** If none of the relayed nodes reaches the head, only the slow search finds a path.
- **Test.** `DistantHeadTest.tentativeOutputHasPartitionsThatDoNotReachEachOther`.
