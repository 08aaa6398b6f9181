# N100: Python subscriptions stayed at a paused or stalled node

Status: fixed

- **Found by** the client tester, a model.
- **Symptom.** No alert for a whole outage with three threads on three nodes, or at a node that lacked the input. 13.5 s to leave a paused region of five nodes.
- **Cause.** Each thread incremented the shared node index. Only a missing fragment counted as a stall. Nodes were tried in turn, each for a timeout.
- **Fix.** A thread replaces only the node that failed for it. The successor is the first to answer overlapping probes. A stalled subscription asks other nodes in the
  background, and moves only for later output: moving at every stall would reconnect forever while all sources are silent.
- **Cost.** Up to three status requests per second from a stalled subscription.
- **Test.** `test_failover.py`.
