# N2687: Writers that share a descriptor have their lines joined

Status: open, as a case of U15

Found by the tester of the agent's fixes, a model, on real processes. In a loop whose output was redirected to a named pipe, `4` and `41` gave 441.

No fix is possible. [U15](U15-overlapping-writers.md) has the counterexample and the test.
