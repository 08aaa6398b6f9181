# N211: an `--exec` program that cannot be started consumes alerts

Status: open

The reader tester, a model, found it. A script without execute permission consumed all 20 alerts.

**Cause.** The fix of N49 proved only that the shell starts, and exit codes 126 and 127 did not stop the dispatch.

**Fix.** The shell checks the command's first word before the alert is acknowledged, so the reported case consumes none. Exit code 126 or
127 stops the dispatch.

**Still open.** A missing interpreter or later program consumes up to 16 alerts per run. Restoring them would break "at most once", since
a command can exit with 127 after it has had its effect.

**Test.** `UnstartableCommandTest`. Its case with a missing interpreter is expected to fail.
