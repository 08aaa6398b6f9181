# Kafka

## Input: the same rows after a crash

The cluster acknowledges a resent span only if it has the same rows, however it is cut. So the rows of each span must be a function of
the topic alone.

| Option | Outcome |
|---|---|
| One disorder filter over the merged partitions | Rejected. Fetches interleave differently in each run, so other rows would be late. |
| A stream per partition | Rejected. It dictates the producer's partitioning, and 3,000 streams would need 3,000 partitions. |
| Commit once rows are in the local spool | Rejected. Losing that disk would lose rows that Kafka still has. |
| A filter per partition, whose state is in the metadata of the committed offset | Chosen. |

An offset is committed once every row before it is below the acknowledged boundary B. Later offsets also have rows below B, which a
restart must skip. Skipping all of them would silently drop a late row that arrived during the downtime. So the metadata also has the
offset up to which the run had read: before it a row below B is acknowledged, and after it such a row is late.

`--max-lag` is the one input that is not in the topic. It reads the clock, then asks the broker for the end offsets, and applies the
reading once the partition is read up to there. The consumer's cached lag would stay 0 during an outage. A row that breaks the limit
just before a crash can give a conflict, never a silent difference.

## Output: where the position is stored

| Option | Outcome |
|---|---|
| Metadata of `sendOffsetsToTransaction` | Rejected. It expires after 7 days without a commit, after which every row would repeat, and holds 4,096 bytes. |
| Read back the tail of the output topic | Rejected. Retention deletes it, and it lacks the open alerts. |
| A compacted state topic, written in the same transaction | Chosen. |

A lifecycle remembers up to a million ids, 9 MB, which is too much for each transaction. Transactions log their events, and write a
snapshot when the log has outgrown the last one. `AlertEncoderTest` bounds this at 300 bytes per alert over 5,000 transactions; a
snapshot in each would average 22 KB.

## Durability of the state topic

The state topic had the broker's default replica count, usually one. With that disk lost, the output survived and the position did
not, so rows repeated. `PublishStateTest` runs two brokers. At b29907f a new state topic had 1 replica beside an output of 2, and an
existing one stayed on broker 2 alone.

A fixed count of three fails on a smaller Kafka cluster, so the output topic is the reference, for its replica count and the four
settings that decide whether an acknowledged record survives. Refusing a weaker topic would stop every existing `publish`, so it is
raised instead: it gains brokers of the output's partition, and `publish` waits for those that are in sync there. The test then
kills the topic's original broker, and the next run repeats no row. The refusal without the needed ACLs is not tested.

## Assumptions, and where they were checked

The sources are those of `kafka-clients` 4.4.0, and the constants of its broker.

| Assumption | Source |
|---|---|
| `initTransactions` aborts or completes the last transaction of the same id, so the state is read after it | `KafkaProducer` Javadoc |
| `commitTransaction` throws if any send has failed | The same |
| After a commit times out its outcome is unknown and aborting is not allowed, so the producer is closed and the state read again | The same |
| A `read_committed` consumer's end offset is the first open transaction of any producer, so the state is read up to the high watermark from `Admin` | `ConsumerConfig.ISOLATION_LEVEL_DOC` |
| The default isolation level is `read_uncommitted` | The same |
| Only `auto.offset.reset=none` reports deleted records | `ConsumerConfig.AUTO_OFFSET_RESET_DOC`; `KafkaCommandsTest` |
| Offsets of a manually assigned consumer expire 10,080 minutes after their last commit, so unchanged ones are committed too | `GroupCoordinatorConfig` |

`gcn/notices/core/Alert.schema.json` of `nasa-gcn/gcn-schema`, at commit 5b0bde7, has the `alert_type` values `initial`,
`subsequent`, `update` and `retraction`. `subsequent` looked right for a confirmation, but means a further detection of the same
source; results of further analysis are `update`.

Not tested: more than two brokers, ACLs, TLS, and SASL mechanisms other than PLAIN. The test broker requires SASL PLAIN, and is killed with
SIGKILL.
