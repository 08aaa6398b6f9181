# N211: an `--exec` program that cannot be started consumes alerts

Status: fixed

The reader tester, a model, found it. A script without execute permission consumed all 20 alerts.

**Cause.** The fix of N49 proved only that the shell starts, and exit codes 126 and 127 did not stop the dispatch.

**Fix.** The shell checks the command's first word, and the interpreter in its `#!` line, before the alert is acknowledged. A command that has
started and then exits with 126 or 127 has failed, and may have had its effect, so it is not retried. It stops the dispatch.

**Cost.** Two more processes before each command.

**Test.** `UnstartableCommandTest`.
