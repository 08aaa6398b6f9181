# N13: A resumed coordinator ran an old script against a newer query

Status: fixed

- **Found by** the recovery tester, a model: a `DROP QUERY ... PURGE` whose client had got 503 purged the query's successor 50 s later.
- **Cause.** A draft that lost a race was built again on the newest catalog, by name.
- **Fix.** `ScriptGuard` notes what each name stands for when the script arrives. A statement fails with `conflict` if another script has
  changed its table, view or query since. A script that has not started 25 s after its arrival is refused.
- **Cost.** One more catalog read. Of two concurrent replacements of one query, the second fails.
- **Test.** `DelayedScriptTest`.
