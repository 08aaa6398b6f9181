# Backup and restore

## Problem

There was no backup command, so operators copied the files of running nodes. Such copies are from different times. They caused N800, and their restore could need
`nodes force-vote`, `FORCE RECOVERY` and the deletion of diverged catalogs, and still leave gaps.

## Decisions

The options were compared on paper. Only the chosen ones were built.

| Question | Options | Choice |
|---|---|---|
| What is copied? | Every node's directory; rows and records through the client protocols; the files of one copy of each fragment and partition | One copy. The first needs every node, two to three times the space, and copies that agree. The second has no operator state, so it cannot continue a query whose input is trimmed. |
| How does a node keep one moment? | Open handles; copy on write; hard links | Hard links, which the writer thread makes between two of its operations, with each file's size and header from the event loop. Handles could exhaust the descriptors, and a read of a deleted file blocks the loop. A truncation is detected, and repeats the attempt. |
| How do the nodes agree on a moment? | A fence or a pause; an order of captures | An order, which delays no output. Stages go first to last, since a producer can compute again but not take back its trimming. Input goes last, and is not trimmed meanwhile. |
| And with the catalog? | A lock on statements; a comparison | The catalog is read before and after the captures. Any change but a trim limit or a round trip repeats the attempt. That covers statements, failures and set changes with one rule. |
| Uncommitted entries? | Cut them; keep them | Keep them: a member may not know its commit index, and captured output may depend on them. The backup waits up to 5 s for their commit, and is repeated if a new primary drops them. |
| What is incremental? | Whole files; blocks by SHA-256 | Blocks of 256 KiB, since the open files grow to 32 MiB. The hash also finds damage. |
| Where does a restore write? | To running nodes; to empty directories | Directories. Every member gets the same files and a restore marker, and the voters get one new Raft group. From there on it is the existing path of a restored cluster. |

## Runs

Six node processes in three regions on the emulated ring, on three cores of a saturated machine, so the times are no benchmark. Three agents sent 6,000 rows/s (2.6 MB/s)
to a table with a retention of 10 s. The queries were a filter, a window aggregate, and a staged `LAG` with `parallelism = 2`. Each record was exported before all disks were erased.

| During the backup | Seconds, two runs | Restores | Prefix, and the whole record after `ingest --resume` |
|---|---|---|---|
| Nothing; the first, of 83 to 85 MB | 10.3, 6.4 | 0 | |
| Nothing; a later one | 5.4 to 7.6 | 4, two of them beside running agents | Equal; all 787,800 and 877,800 rows counted |
| A node is killed during its capture | 15.4, with one retry | 1, with TLS | Equal |
| A node is killed during its download | 15.7, with one retry | 1, with TLS | Equal |
| A query is replaced | 11.9 with one retry, 7.2 | 1 | Equal |
| A region is cut off | 11.4, 11.6 | 1 | Equal |

An earlier run at idle priority and a load of 90 failed in the split after its timeout of 60 s. The catalog had no leader for most of it, and the remote member was refused since its set had just changed.
A member of every listed set now counts.

## Limits

- Entries of a cut-off region that never commit stay in the backup. If the lost cluster later abandoned their span, the restored record has rows that it lacked.
- Statements in every second keep a backup from finishing.
- Trimming stays suspended for up to 150 s after a command is killed during its captures.
- The copy is not decoded, so damage that the node has not found is copied.
- A backup was not run at the Sky Watch load, and its effect on late rows is not measured. The simulation does not draw it.
