# The console and the cause of a wait

## Console

It must load from any node without internet access, and the product's build should need only a JDK and Maven.

| Option | Verdict |
|---|---|
| A framework with a bundler | Every build would need Node.js, or the repository would hold generated bundles. Not built. |
| ES modules served from the server's jar, typed with JSDoc | Chosen. Node.js is needed only to lint and test. |

`EventSource` cannot send a bearer token, and a token in the URL would reach logs, so the page reads JSON Lines with `fetch`.
A JavaScript `Date` has milliseconds and an undo's span has nanoseconds, so times are compared as padded text.

## Cause

A segment says only that input is absent, uncommitted or backlog. Carrying a diagnosis in segments would put more bytes on every
live frame, and the stage that misses input cannot know why. The status request already asks every node, so `BlockerDiagnosis`
infers the cause from those answers, at no cost to the data path.

Overload is probed, not sampled: the report queues one computation and notes whether it waits for 200 ms. A busy fraction would
also count a correction's background work, which delays nothing.

A node that forwards HTTP segments keeps its source session for good, so such sessions do not count as a connected source.
