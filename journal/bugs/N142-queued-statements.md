# N142: Statements queued at a cut-off node, and ran after healing

Status: fixed

- **Found by** the history tester, a model: a replacement committed after a newer one, and six statements failed after 16 to 66 s.
- **Cause.** A draft's timeout began only at the head of the queue.
- **Fix.** A draft joins a queue only if the leader answers. One that is admitted cannot [change a newer query](N13-delayed-script.md).
- **Test.** `DelayedScriptTest.queuedStatementsOfACutOffNodeFailWithinOneTimeout`.
