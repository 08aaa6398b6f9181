# N3125: The agent's own end of a writer became a bad row in JSON input

Status: fixed

Found by the tester of clients and connectors, a model, on real processes. `cat block.jsonl > pipe` with 100 valid lines stopped the agent within 11 blocks, and so did a datagram of 40 lines with an escaped quote. With `--on-error skip`, a writer's last object without a terminator was missing from the record. 322e186d has it too.

**Cause.** The agent appends a NUL and a line feed to each writer's bytes. Only the reader of single lines removed them, and not that of blocks of 32 or more lines.

**Fix.** A block ends before a line that ends with a NUL.

**Costs.** One comparison per line.

**Tests.** `UnboundedInputTest.theEndOfAWriterIsNoPartOfABlockOfObjects`.
