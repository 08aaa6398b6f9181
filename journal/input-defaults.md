# Silent losses and unsafe defaults of input and output

## Problem

Scripts that used each command with its default options lost rows, changed values or triggered on old alerts, mostly with exit code 0.
Each row names the kind, the rule that replaced it, and what was tried or rejected.

| Kind | Rule | Rejected |
|---|---|---|
| A followed path moved to another file system, whose file had the same inode | `FileIdentity` has the device too. Stored positions keep the inode and a checksum, since a reboot changes device numbers. | |
| `publish` repeated the record after the loss of its state topic | Without a position, output that has had records needs `--from`, and an id that Kafka knows is refused. The check precedes `initTransactions`, which would hide the evidence from the next run. | A header on each record needs a scan of the whole topic. A state topic that is recreated, and used by another publisher, after the id has expired is still missed. |
| A file that was refused for the size of one timestamp had committed its earlier rows | Sizes are checked before the first segment. One time that has more than the limit has at least its share in some sorted run, so only few times are counted. | |
| A URL was a local path | Every path option refuses a scheme. | |
| Astropy's masks and time scales | `f.mask` makes `f` NULL. A scale other than UTC is refused unless `set` converts it. | Units: a table declares none to compare with. |
| Ids that had passed through a float | Refused from 2^53, for 32 bits from 2^24, and in a spreadsheet's abbreviation. `CAST` is unchanged, since stored queries depend on it. | Refusing every exponent: R writes `1e+05`. |
| A skipped file was declared empty | More than a minute before the first row needs `--from boundary` or `--on-gap`. | Refusing every gap breaks each load of consecutive files, whose rows never touch. Holding it makes their queries tentative for good. A skipped file of under a minute is still declared empty, with a message. |
| One row from the future | It counts once the clock reaches it, or once such rows have advanced for `--max-disorder`. | Limiting the boundary to the clock still makes a pipeline with a latency late. Waiting only for the clock stalls a busy producer whose clock is fast. |
| A new trigger ran for the whole record | It starts at the stable frontier. | A query that is still backfilling has an early frontier; `--max-age` covers that. |
| The default key included aggregates | An aggregate is omitted if the other columns determine it, so no two rows of a record share an id that did not before. | Omitting all aggregates would merge the groups whose key is not selected, and lose triggers. |
| An untyped PostgreSQL parameter was text, and so DOUBLE in arithmetic | One extra binding infers its type from its first use. Text that is no value of that type is read as a number or a literal, as before. | |

## Libraries that end without an error

Tests that cut each format at every offset found two readers that take a truncated input for a complete one: Avro's `DataFileStream`, at a truncated or
empty block, and zstd-jni's `ZstdInputStream`, in a frame after the first. The container and the frame loop are therefore read here. The JDK's `GZIPInputStream` ignores a damaged later member, so
gzip uses Commons Compress.
