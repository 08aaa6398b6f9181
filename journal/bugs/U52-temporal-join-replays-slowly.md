# U52: a temporal join's correction is as slow as its input

Status: not reproduced

- **Found by** an audit of the journal by a model.
- **Symptom.** In overload seed 6, before replay jobs, the stable lane replayed about as fast as input arrived.
- **Likely cause.** The simulation's steps had 16 rows per scan, and a fetch took 103 ms: about 160 rows per second, whatever the cores.
- **Check.** `soak 6 1 --overload 70` now recovers in 26 s, against a budget of 42 s.
