# U18: `stable` 3 s after a source became unreachable

Status: not reproduced

- **Found by** `soak 31877648 1`, on a runtime that has been deleted. That seed names another run today.
- **Search.** The invariant `Stall` reports this as `false stable`. None of 1,500 seeds from 94000000 had one at 341cd51f, nor did 700 earlier ones.
- **Test.** That invariant, in every random simulation.
