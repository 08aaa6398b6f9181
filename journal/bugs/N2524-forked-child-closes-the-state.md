# N2524: The exit of a forked child deleted the log of the parent's state file

Status: fixed

Found by the clients tester, a model, on real processes. After a restart, `subscribe_alerts` yielded 39 of 40 alerts as `new` again.

**Cause.** The child closed the inherited SQLite connection, which deletes the write-ahead log.

**Fix.** A child neither uses nor closes the connection. It leaks one reference, since the interpreter's shutdown would close it too. `SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE` needs Python 3.12.

**Costs.** None.

**Tests.** `test_exit_of_a_child_process_keeps_the_log_of_the_state_file`.
