# N49: Ctrl-C or a failed start skipped a trigger

Status: fixed

The testers of clients and of restores and access, both models, found it. Twelve interrupts skipped 5 commands, and an unwritable temporary
directory skipped one per run.

**Cause.** The alert was acknowledged before its input file and process existed, and SIGINT reached the starting child.

**Fix.** A shell is started first. It ignores SIGINT, opens its input, reports that it is ready, and waits. Only then is the alert
acknowledged and the shell released. This costs one more `exec` per command, and Ctrl-C no longer interrupts running commands.

**Test.** `StoppedSubscriberTest.commandSurvivesAnInterrupt` and `commandThatCannotStartConsumesNoAlert`.
