# N1003: An agent that starts in a cut-off region sends NULL for an added column

Status: open

**Found** by the [last tester](../final-promise-check.md), a model, on three real nodes. The table `d (ts, n)` has a stream in `r02`, and `live.csv` has the fields `ts,n,w`.

```sh
./australis cluster split r02 r01,r03
./australis sql -e "ALTER TABLE d ADD COLUMN w INT"
./australis ingest d live.csv --follow --marker '#end' --from boundary --region r02 &
sleep 15; ./australis cluster heal       # then append further rows
./australis sql -e "SELECT * FROM d"
```

All six rows had NULL in `w`, also the three that were written 15 s after healing. The agent printed nothing about it, although it had started after the statement had succeeded.
An HTTP segment with `w` got 400 `invalid` from the cut-off node, not 503.

**Likely cause.** The cut-off node describes the table from its own catalog copy. The agent keeps that definition, and ignores fields that match no column.

**Test.** None.
