# Live input

## Problem

The boundary of unbounded input was the latest row minus 1 s. A pipeline's shuffled 4 s block failed within its first lines. With
`--max-disorder 4s` it loaded, one block late, and the boundary stopped whenever the sky was quiet.

## What advances a boundary

| Option | Outcome |
|---|---|
| Follow the clock by default | Rejected. A stalled pipeline would be committed as an empty sky, and a stable span cannot be corrected. Replays would fail too. |
| Extrapolate event time from the last row | Rejected on paper. It has no boundary before the first row, and after a restart it lags by the age of the file's last row. |
| Markers | Chosen. They depend on the input alone, so a rerun after a crash sends the same rows. |
| The UTC clock minus `--max-lag`, on request | Chosen for pipelines that cannot write markers. |

The clock must not pass rows that have arrived but are unread, as when a restart reads a night's file, or after the process was
paused. A reading of the clock therefore counts only if every reading thread stays blocked until the next reading, 45 ms later.
`LiveInputTest` follows a backlog of 100,000 old rows with a lag of 200 ms.

## Several senders

The minimum over open connections is the usual watermark, but a sender that connects once per block is often absent from it. A
thread per connection also lets one block's marker overtake the rows of the block before. So the user states the number of senders,
that many connections are read at a time, and a boundary needs that many equal markers.

## Safety

A listener writes with the agent's token, so it must not be more open than the cluster. A shared secret in the first line would
travel in clear text, and an address list does not stop forged datagrams; beyond loopback there is only mutual TLS. On loopback, the
header search would have skipped the lines of an HTTP request as titles and read its body, so any web page could have written rows.
Such connections are refused.

A connection that ends in `...,14` may have meant `14.2`, so an unterminated last line is a bad row. After a bad row, the spool of
standard input is discarded, since corrected input follows. A socket's rows have no other copy, so its spool is kept.

Two losses were found after the first version. A sender that had no header had its rows taken for title lines, while its markers
committed their spans as empty; now no boundary passes a line that is before the header or inside a quote. And a restarted listener
truncated the rejects file, which held the only copy of those rows; now it appends.
