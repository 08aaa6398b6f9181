# N4700: A skipped file that spans less than a minute is declared empty

Status: open

- **Symptom.** `ingest` of files commits the span between a stream's boundary and the first row as empty if it is at most a minute long. It prints the span. The skipped file is refused afterwards.
- **Cause.** A file does not state where its span begins, and consecutive files always have some time between their rows. See [the defaults of input](../input-defaults.md).
- **Workaround.** `--on-gap hold`, with `--from` and `--until` for each file.
- **Fix.** None. It needs files that declare their spans.
