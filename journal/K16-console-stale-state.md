# K16: the console shows stale state and wrong causes

Status: open

- **Found by** an earlier review of the project.
- **Symptom.** The badge trails the status events by up to 8 s. Rows over 30 s old are not shown. A failed script does not list what took effect. A stream without a source, or
  with uncommitted rows, can have the wrong cause. Six query tabs on one node freeze each other.
- **Cause.** The badge follows polling. The page asks for 30 s of the record. An error response has no results. A browser opens six connections to one host.
- **Fix.** Two parts are fixed: a silent node dims the page, and the plot prefers exact column names. The rest has not been attempted.
- **Test.** `display.test.js`, whose test of the badge is expected to fail.
