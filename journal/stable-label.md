# The lane decides what is stable

## Problem

A lane dropped the missing input of any step that ended below the stable frontier. A scan's recomputation passes the current frontier to
each step of one lane. So it could read the start of a pane while a site was absent, and finish the pane as stable after that site had
committed. A review found this by reading.

## Decision

A bucket is stable only if it ends below the stable frontier, its own read lacked nothing, and the lane remembers no absence within the
lookback. The rule is in one method of `Lane`, whose class comment states it. `LaneTest` failed before the change: the window had 6 of its 10 rows and no missing input.

The review also proposed that consumers ignore stable labels in the answer to a tentative fetch. That would hide a wrong label from the
simulation without making it right, so it was left out.
