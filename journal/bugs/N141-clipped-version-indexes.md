# N141: Python kept the indexes of clipped rows

Status: fixed

A model found it by reading the code. A tentative event with several versions that reached beyond `until` would raise `IndexError`.

**Cause.** `_clip_event` removed rows but not their indexes in `versions`.

**Fix.** It removes both.

**Test.** `test_clipping.py`.
