# K8: a crash skipped a trigger with no message

Status: fixed

It was known from the project's docs. A crash between the sync of the state and the start of the command skipped that command.

**Cause.** A process start and a disk write cannot be atomic, so a later run cannot know whether the command started. Nothing recorded that
doubt.

**Fix.** The state has a record before and after each start. The next run prints an alert that has only the first, and does not repeat it.
Python logs the `new` alert at which the last run stopped. Delivery stays at most once.

**Test.** `AlertStoreTest.unfinishedActionIsKnownToTheNextRunUntilItEnds` and `test_next_run_names_the_new_alert_at_which_a_run_stopped`.
