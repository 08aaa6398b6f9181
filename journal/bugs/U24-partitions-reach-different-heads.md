# U24: no tentative version has both partitions of a stage

Status: fixed where the partition has a link to a node that reaches the head; the rest is [K28](K28-two-relays.md)

- **Found by** [the model of later stages](../later-stages-model.md), and reproduced in the simulation.
- **Symptom.** A source is silent, and a partial split leaves two nodes between the partitions of the first stage. Each tentative version omitted one partition for 10 s, and its label said so.
- **Cause.** A tree has one head, and a partition that cannot reach it is omitted.
- **Fix.** That of [N841](N841-table-that-only-a-later-stage-reaches.md). The partition reaches its ingest members through the last stage, and they offer the head.
- **Test.** `DistantHeadTest.tentativeOutputHasPartitionsThatDoNotReachEachOther`.
