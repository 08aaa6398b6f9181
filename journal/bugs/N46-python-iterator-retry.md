# N46: a repeated `send_rows(iterator)` committed the span empty

Status: fixed

- **Found by** the restore tester, a model.
- **Symptom.** After an error, the documented repetition of the call succeeded with no row.
- **Cause.** The first call had consumed the iterator.
- **Fix.** The writer keeps those rows until they are committed. It refuses a repetition whose rows it cannot know: the iterator has raised or yields again,
  or it is another iterator. `load_reference_table` had the same fault, and refuses an empty iterator.
- **First attempt.** It accepted another iterator that had rows, and took anything with a length for repeatable. The size tester, a model, lost rows with
  `islice` and with a progress bar.
- **Cost.** After an error, the next call with other rows needs a list or table. A new writer still cannot tell a consumed iterator from an empty one.
- **Test.** `test_sent_values.py`.
