# N152: a query near its quota advanced one nanosecond per step

Status: fixed

- **Found by** `LookbackTest`, which no longer ended after other fixes had changed its plans and steps.
- **Symptom.** Each step of a top-N was halved down to one timestamp, without input or output.
- **Cause.** A repeated step runs on a fork, and that fork was larger than the state that had met the quota.
- **Fix.** A step overflows only if it also exceeds the state with which it began.
- **Test.** That test, unchanged.
