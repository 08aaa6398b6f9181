# U11: A kill just before `--exec` starts skips that trigger

Status: ruled out; no fix is possible

It was listed from the manual, by a model. The same holds after Python has recorded a `new`.

A subscriber must do two things that no operation combines: store that the action has begun, and begin it. Take two runs with a `SIGKILL` or a power loss, one just before the action's first effect
and one just after. The stored state is equal, so the next run either repeats the action in the second or omits it in the first. Recording after the start only exchanges the two.

A repeated trigger is what the lifecycle exists to prevent, so `--exec` and Python's `new` are at most once. The loss is not silent: the next run names the alert, and its `confirmed` or `withdrawn`
still follows. A webhook is at least once, with a key by which the receiver, which alone can decide, removes repeats. A command that exits with another code than 126 or 127 has run, so a retry would be a second trigger.
