# N96: the console froze or dropped stable rows after healing

Status: fixed

- **Found by** the console tester, a model.
- **Symptom.** It replayed the whole record for up to 50 s. Stable rows were gone after an undo.
- **Cause.** A status without a replica has no frontier, so the subscription began at the start. Tentative rows evicted stable ones.
- **Fix.** The page subscribes once a replica of the last stage has reported, and keeps 1,000 rows of each state.
- **Test.** `display.test.js`.
