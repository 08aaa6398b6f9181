# N44: New directories were not synced

Status: fixed

Found by a model that checked the code against public bug reports and library sources. `strace` showed no sync of the parent of a
new spool, boundary or state directory.

**Cause.** `Directories.createPrivate` only created them.

**Fix.** It syncs the parent of each directory that it creates. The first version also did so for `FileStorage`, on the event
loop; that has syncs of its own and now uses `createUnsynced`.

**Tests.** `DirectoriesTest`.
