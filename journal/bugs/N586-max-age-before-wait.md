# N586: `--max-age` started commands for older alerts

Status: fixed

The clients tester, a model, found it. With `--max-age 5s`, the 17th command started for an alert that was 21 s old.

**Cause.** The age was checked before the wait for one of 16 running commands.

**Fix.** It is checked again just before the start.

**Test.** `TriggerAgeTest`.
