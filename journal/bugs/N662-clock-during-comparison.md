# N662: The clock passed a successor while files were compared

Status: fixed

The sources tester, a model, found it. After a pause and two renames, the record had 1,000 of 2,000 rows.

**Cause.** The reader counted as idle during the comparisons that the fix of N540 had added.

**Fix and tests.** Those of [N660](N660-clock-passes-successor.md): the thread that applies the clock looks for a successor itself. Only the tester's script covers the timing.
