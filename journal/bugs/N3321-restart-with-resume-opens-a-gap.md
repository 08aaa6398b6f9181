# N3321: A restart of a follower with `--resume` opens a gap

Status: open, without a test or an attempt

- **Found by** a tester of the agent's fixes, a model, on real processes. a600b865 has it too.
- **Symptom.** Files load stream 1 to 9.1 s and stream 2 to 4.2 s. A follower with `--resume --marker` repeats them up to the marker at 9 s, holds rows at 9.1 and 9.2 s, and is restarted.
  Stream 1 then stays at 9.1 s, or gets an abandoned span, and its rows go to `TABLE.abandoned.jsonl`. Without the restart, or with one at 7.2 s, there is no gap.
- **Cause.** From reading: the first run has skipped stream 1 and so not extended it, and the restart has forgotten that the input began before its boundary.
