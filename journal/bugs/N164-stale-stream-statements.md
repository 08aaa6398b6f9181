# N164: a cut-off node denied or skipped new streams

Status: fixed

**Found by** a developer, a model, by reading. `ALTER STREAM` answered "no stream", and `ALTER SITE` succeeded without a new stream.

**Cause.** Both took the node's copy of the catalog as complete.

**Fix.** A stream is reported as absent only after the leader has confirmed the copy. `ALTER SITE` changes the known streams at
once, and any others when the leader has answered.

**Cost.** Without a catalog majority, `ALTER SITE` still changes the known streams, but fails with `UNAVAILABLE` after 10 s.

**Test.** `StreamStateStatementTest`.
