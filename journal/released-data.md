# Testing that released data opens

## Problem

Commit b29907f is released, and the next changes touch most stored formats. Unit tests write and read with the same code, so they
cannot see that a format has changed.

## Design

`cli/src/test/released-data/generate.py` drives a release's own command line and Python client, and archives what they stored: 0.36 MB.
`ReleasedDataTest` (10 s) starts three nodes on it, recovers the spool, sends the remaining input, and requires each of 11 records to
begin with the stored one and to equal an offline run. It and `test_released_data.py` then require exactly one `new` and one
`confirmed` per alert, across both versions, including alerts that were tentative at the stop. Event times are in 2020, and
`cluster up` creates new ports and tokens.

The archive of cc10a336 also has a failed query, and a log with a stream that the catalog refused. The test replaces that query and adds
streams to both logs. Only a release up to cc10a336 logs a refused stream, and only if a query reads the table.

The archive of 8c515bd9 adds a staged query with `parallelism = 3` and the agent's state files. Its cluster was stopped while r02 was
cut off and held uncommitted rows. It omits each node's identity file, which names its own inode: with it, an extracted archive is a
restored copy, whereas an upgrade keeps its files. The generator no longer creates the refused stream.

The archive of 811f8c43 has a twin in `kafka/`, with a stopped broker: a consumer group's offsets, and the state topics of two publishers, one of which has ten open alerts.
It keeps the broker's files, since the offsets' metadata names the topic's id and leader epoch, which a dump of the records could not repeat. The test turns off Kafka's retentions.

## Proving that checkpoints are restored

A node that cannot read a checkpoint discards it and recomputes from the ingest logs, so equal results prove nothing.

| Option | Result |
|---|---|
| Search the logs for "Discarding" | Depends on a message, and on a runtime that will be replaced. |
| Trim the input before the open state | Chosen. With the checkpoint files deleted, all 11 queries stall with "input that this replica needs has been trimmed". |

Only a sealed chunk is trimmed, so the generator sends 4,096 boundaries per stream, which takes most of its four minutes.

## Wrong guess

The first attempt never trimmed. An open tumbling pane is in no checkpoint: the scan recomputes it, and holds the log back by the
pane's length. The one-minute windows therefore read a `THROTTLE` view, which moves them into a stage.

## Not covered

A Raft snapshot, TLS certificates and created tokens, and a versioned table.
