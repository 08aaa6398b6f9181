# New-user trial

A model, not a person, followed the README, `docs/` and `examples/` in a fresh clone of 68a8a70. It also read `python/pyproject.toml`
for the dependency names, and the launcher and the architecture page before it ran the steps. The times include almost no reading or
typing. Other work shared the 32-thread machine, whose load average was 125 at the start.

## From a candidate file to an alert in Python

87 s from the first command to the end of the Python example: 49 s to build with a warm Maven repository, 11 s for `cluster up`, and
5 s for the example. The dependencies came from conda-forge, and the client from a git URL with `--no-index --no-build-isolation`.
The six result rows match the file's six candidates with S/N over 1,000.

## Three regions with TLS

Four nodes ran from the release archive, with the inventory of the deployment page on distinct loopback addresses, without systemd.
`init`, `/readyz`, ingest and read tokens, `ingest`, `subscribe`, the console's HTML, `/metrics` and `nodes drain` worked.
`nodes remove` was refused.

| Obstacle | Change |
|---|---|
| The removal example named `perth-2`, which the example inventory makes a catalog voter. The refusal comes after the node is drained and stopped. | The example names a non-voter, and says to check first. It was not run again. |
| The Python page did not name its dependencies. | It lists them. |
| The Python example prints identical confirmations, which look like duplicate delivery. | The page says that the file repeats candidates. |
| `subscribe` printed `stalled` once on the new cluster, and then the correct row. | None; the cause is unknown. |

## Other commands

`run` gave the documented row counts for the MeerTRAP example, and the two alerts of the cookbook's full alert. A successful
removal, the wheel, `demo` and the remaining documented commands were not tried.
