# N3321: A restart of a follower with `--resume` opened a gap

Status: fixed

- **Found by** a tester of the agent's fixes, a model, on real processes. a600b865 has it too.
- **Symptom.** Files load stream 1 to 9.1 s and stream 2 to 4.2 s. A follower with `--resume --marker` repeats them up to the marker at 9 s, holds rows at 9.1 and 9.2 s, and is restarted.
  Stream 1 then stayed at 9.1 s, or got an abandoned span, and its rows went to `TABLE.abandoned.jsonl`. It needs no `--resume`.
- **Cause.** The first run had extended only stream 2. The restart concluded that the input continues only itself, and took stream 1 over as from an unrelated agent.
- **Fix.** A run stores in `start.v1.json` of its spool the streams that it continues from another input and has not yet extended, with their boundaries. The next run of that input needs no takeover for them while the boundary is the same.
  A stream that began with a takeover counts once a step has passed its repeated row, or if the next run [compares that row](N3161-interrupted-comparison.md).
- **Rejected.** Storing the predecessors in the cursor would extend the proof to streams that the input gets much later. Naming the input in the stream's history would skip the wait for the comparison.
- **Costs.** One more synced file when a run gets such a stream. The proof ends with the spool, so the gap is still reported if another command has emptied that in between, or if a restart is killed before its first read.
- **Test.** `AgentRestartTest.aRestartContinuesAStreamThatItsInputHasNotYetExtended`.
