# N442: A subscriber reported `stable` with old output

Status: fixed

- **Found by** the soak, with the check of [C6](C6-weak-status-checks.md).
- **Symptom.** The state was `stable` with output 7 s behind (`soak 1018 1 --chains`), or just beyond `max_delay` (`soak 8810390 1`).
- **Cause.** The subscriber reported `correcting` only for one `max_delay` after live output had stopped. A revision of old output also counted as live output.
- **Fix.** The state is `correcting` until a segment with a recent origin extends the output.
- **Cost.** A query is `correcting` for the whole of a bulk load that follows live input.
- **Test.** Seed 8810390 of `AllFaultsSimulationTest`. A subscription that has had no live output yet is part of [K33](K33-late-rows.md).
