# N272: An overlapping agent accepted rows that its predecessor had rejected

Status: fixed

Found by `AgentFaultTest`, seed 23. Two late rows were both in `--rejects` and in the record. In a committed span, such a row is a conflict.

**Cause.** A run read the stored rejections before it waited for its streams. Without named streams, it also read and filtered input before it
waited, which took rows from a shared pipe.

**Fix.** A run without named streams first locks its file, pipe or Kafka group. It reads the rejections once it has its locks.

**Test.** `AgentHandoverTest.aWaitingAgentRepeatsTheRejectionsOfItsPredecessor`.
