# Telling damage from a torn write

## Problem

`RecordFile.recover` truncated at the first bad checksum. One flipped bit in a voter's last record made it forget a
committed entry and vote. After a failed fsync, recovery also counted pages that existed only in the cache.

| Test | Failure before the change |
|---|---|
| `DamagedVoterTest` | "version 1 has a second value", in 3 of 3 seeds |
| `CompactingLogTest.truncatedFile...` | A file that lacked one byte yielded its prefix |
| `DamagedMemberTest.damagedCopiesDoNotVouch...` | Three damaged copies elected a primary without the acknowledged entry |
| `CompactingLogTest.recordThatIsRecoveredAfterAFailedSync...` | 1 of 2 records survived |
| `DamagedMemberTest.entriesThatAreRecoveredAfterAFailedSync...` | The partition never converged |

`RecordFileRecoveryTest`, `DamagedSpoolTest` and `UnreadableFormatTest` were written after the change.

## Options

| Option | Verdict |
|---|---|
| A valid record after an invalid one means damage | Blind to the last record and to truncation. Kept for released files, which have nothing better. |
| A commit record at the end of the log | Truncation removes it with the data. |
| Write the size with the data, in one fsync | A power loss may keep the size and lose the data. Every voter of a cluster that loses power could then find "damage", and none would vote. |
| Write the size after the fsync, and do not wait for it | One fsync, but the last commit is unprotected, and that is the case to fix. |
| **fsync, write the size in the header, fsync** | Exact. Chosen, for every log that acknowledges. |

The second fsync overwrites one sector and changes no metadata. On a busy development machine, the median of a 4 KiB
commit rose from 0.41, 0.36 and 0.50 ms to 0.48, 0.77 and 0.67 ms (`fdatasync` alone, alternating runs of 200). On a disk that is
limited by operations, expect up to twice the commit time. The effect on the benchmark was not measured. Output logs and snapshots
need no second one: the checkpoint and the rename say what was synced.

## Consequences

- **Truncation** lowers the marker first, and shrinks the file after the next fsync. In the other order, a power loss
  leaves a file shorter than its marker. A counter in the marker stops an earlier sync from raising it again.
- **A compacted log gets its name after its sync.** Otherwise a file cut to nothing looks like a torn compaction, and
  recovery falls back to an older generation that a power loss has brought back.
- **An ingest copy remembers damage by a rename** to `*.unrepaired`. A flag in the membership file would have to be
  durable before the evidence is removed. A damaged copy still answers probes: if it abstained, the rule that all
  members must answer after a full restart could never be met.
- **Failed fsyncs.** Records above the marker are written again in place. Truncating them would be safe for
  acknowledgements, but the alert state and the spool rely on unsynced records surviving a process crash.
- **Versions.** The top bit of the version byte announces the marker, so each format keeps its own numbering and the
  first release refuses the new files instead of truncating them. Headers from before the release have no checksum. The
  first rule for them, "small version and nonzero bytes after it", took a mutated header for one in `RecordFileFuzzTest`.
  They now need a valid first record.

`AlertStoreTest` had called a synced file without its last byte a torn tail; it now expects a refusal there, and builds a
real torn tail. `LargeClusterTest` compared single 10 s measurements with a limit of 5%, and failed on the shifted random
draws at 42.8 against 42.1 frames/s. Eight successive measurements of a steady cluster gave 40.4 to 43.4, so it now
compares means of six.

`RetentionTest.ingestLogsStopGrowing` then failed at 93 chunks against a limit of 91. It had counted the versioned table,
which is never trimmed: at the release, its count also rose steadily, from 60 to 132 in 400 s. It now counts the tables that have a retention.
