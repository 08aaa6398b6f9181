# N932: `tentative` instead of `stalled`, for input that only an unreachable stage reads

Status: fixed

- **Found by** `soak 10300 1`. Of a union's two branches, one had no input and the other no reachable replica. Subscribers got empty tentative spans.
- **Cause.** A head runs the scans of other stages too. Their input drove its tree and ended its stall, although the rows reached no consumer.
- **Fix.** A requested tree runs only the scans whose rows reach the result on its route. A stage is stalled if its own scans and its producers are.
- **Test.** `LaneTreeTest.inputOfAnUnreachableStageDoesNotPreventAStall`.
