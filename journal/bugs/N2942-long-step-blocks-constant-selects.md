# N2942: one long step delays every SELECT without stored input

Status: fixed for as many such steps as the node has free read slots

- **Found by** the tester of the clients, a model, by reading. The fixer reproduced it on a real process.
- **Symptom.** Beside a join of two `VALUES` lists with an expensive condition, `SELECT 1` got no answer. Connection pools use it as their health check.
- **Cause.** Such statements share one slot, which they release between steps. One step can take hours.
- **Fix.** After 200 ms, a waiting statement moves the holder to a free read slot.
- **Not chosen.** A slot that expires, as for continuous queries. The slots bound the memory of steps, and 64 long ones would exhaust the heap. So while all read slots are taken too, a statement still waits, for at most 5 minutes.
- **Test.** `SelectProcessTest.longStepWithoutStoredInputDelaysNoOtherStatement`.
