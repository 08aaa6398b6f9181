# N441: A segment had no output until the next one arrived

Status: fixed

- **Found by** the operator tester, a model, on real processes.
- **Symptom.** While a site was silent, the first row after a replacement was not delivered until its source sent again. The idle node reported `overloaded`.
- **Cause.** `SUnion` woke its fragments only when its stable frontier first became late. A new scan shares that union but starts after the frontier, so it
  becomes late at a later deadline, which woke nothing.
- **Fix.** Each missed deadline wakes the fragments.
- **Test.** `SparseSegmentTest`.
