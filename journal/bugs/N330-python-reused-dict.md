# N330: `send_rows` committed copies of the last row of a generator

Status: fixed

The clients tester, a model, found it. A generator that updated and yielded one dict for the ids 0, 1 and 2 committed 2, 2 and 2.

**Cause.** The fix of [N46](N46-python-iterator-retry.md) collected an iterator's rows before it copied any.

**Fix.** Each row is copied as it is read.

**Test.** `test_generator_may_reuse_one_dict`.
