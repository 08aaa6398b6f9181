# N3583: intact nodes refused all clients after the voters had started with empty disks

Status: fixed

- **Found by** the tester of the fix of [N3580](N3580-client-reads-a-node-of-the-lost-cluster.md), a model. It was a regression of that fix and of N3440's.
- **Cause.** Any leader with another catalog id counted as a restore. Voters without disks also found a catalog with a new id, and the other nodes then have the only copies.
- **Fix.** `RestoreDetector` reads the other catalog once, and requires its `OriginEntry`.
- **Cost.** A node of the lost cluster serves clients for one more round trip.
- **Test.** `CatalogForkTest.nodeKeepsServingIfTheVotersFoundAnEmptyCatalog`.
