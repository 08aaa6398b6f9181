# N403: an interrupted copy of the history reports a loss that did not happen

Status: fixed

**Found by** a developer, a model, in simulation. A member logged that entries were missing on every holder, and called its history complete, although another member had them.

**Cause.** A low disk interrupted its round of requests. It later continued the round with the answer of a member that had copied the entries meanwhile.

**Fix.** An interruption discards the answers of the round.

**Test.** `InterruptedHistoryCopyTest`.
