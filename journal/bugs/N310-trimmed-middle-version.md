# N310: Retention left a gap between two versions of a record

Status: fixed

- **Found by** the history tester, a model, in the code. In the simulation, a reader from the start got the first version's rows, and then an error.
- **Cause.** Only a version that still ran expired its predecessors. One that had finished before it trimmed its record did not.
- **Fix.** The voters also watch finished and dropped versions that have a retention and a predecessor.
- **Cost.** They ask those replicas every 3 s.
- **Test.** `VersionChainTest.trimmedMiddleVersionExpiresItsPredecessor`.
