# Recovery of a catalog voter without a timeout

## Problem

A restarted voter waited 5 s for silent peers and then voted. If its disk was an old copy and its machine had rebooted, it could
form a majority with a voter that lacked a committed entry. [The first entry](catalog-on-microraft.md) shows that no rule is both safe
and always available there, and chose availability. This one chooses safety. Separately, a deposed leader answered `synchronize`
from its own state.

| Test in `VoterRollbackTest` | At b29907f |
|---|---|
| `rebootedVoterWaitsForTheSilentHolderOfACommit` | A second value was committed |
| `commitSurvivesAPowerLossOfAllVotersAndOneRollback` | The committed value never came back, in 10 of 10 seeds |
| `deposedLeaderDoesNotAnswerAReadFromItsOwnState` | Read 1 after 2 was acknowledged, in 10 of 10 seeds |
| `incrementsAndReadsAreLinearizableUnderRollbacks` | Passed its 10 seeds: random faults rarely line up. It guards the new rule's liveness. |

## Options

The model came first. Each rejected option is a planted bug of `models/catalog.pml`.

| Rule | Outcome |
|---|---|
| Vote after a timeout (`TIMEOUT`) | Two leaders in one term |
| Wait for the hellos of a majority of the other voters (`HELLOS_OF_A_MAJORITY`) | The first plan, and right for three voters, where it means all. With five, the one that stays silent may be a candidate that holds the forgotten vote. The other three have never seen its term, so the voter votes in it again: two leaders. |
| Wait for all, and then trust the own log (`NO_LOG_FLOOR`) | After a power loss of all voters, no peer remembers what the voter had acknowledged, and it elects a voter that lacks the entry. The peers' logs must be the bound. |
| Adopt only the peers' log position (`NO_TERM_FLOOR`), or their term with a free vote (`VOTE_AGAIN_IN_FLOOR_TERM`) | Two leaders in one term |
| Catch up with what a leader has committed (`OLD_ENTRY_AS_BARRIER`), or has only appended (`UNCOMMITTED_BARRIER`) | The leader may be deposed already, by the forgotten vote |
| A new identity after each reboot (reasoned, not modelled) | Safe, but needs a running majority, so it cannot end a power loss of all voters. It also costs three membership changes and a copy of the log. |
| A floor from all hellos, or from a new entry that a majority commits without the voter (chosen) | Holds in 38 million states |

The new entry is what makes a majority sufficient: a candidate that holds a forgotten vote lacks it, and so can no longer win.

The cost: with three voters, one gone and a second rebooted, the catalog waits for the first or for `nodes force-vote`. The
ingest protocol makes the same choice. A restart without a reboot became faster, since it no longer waits 5 s for a silent peer.

Five voters with three entries, or with two faults, did not finish in 80 s and are not checked.

## Boot memory

It held the highest term and index that the voter's messages had proved. That misses a rollback within one term to before a vote, or
to a longer log with an older tail. It now holds the term and the log position, and a restarted voter always spends its vote in its
current term.

## Hellos

`laggingVoterCatchesUpFromASnapshot` failed with the new rule. Voters sent hellos on the sessions that they had opened, so a rebooted
voter heard nothing until its peers had dialled again, and in that test one of them failed first. Hellos now go on accepted sessions,
which the rebooted voter opens at once.

## Reads

The leader now uses MicroRaft's linearizable query, which costs one round trip to a majority. A lease would make safety depend on a
clock. Pausing the leader did not reproduce the fault: its overdue timers run first and demote it. The test delays its acknowledgements.

## Copies

A copy compared only version numbers, so a node that had seen a lost version applied later deltas on top of it. In `CatalogForkTest`, at
b29907f, reads and writes on such a node succeeded, and version 6 had two values.

| Option | Outcome |
|---|---|
| One hash, of the latest version | A delta skips versions, and voters keep no transactions, so the receiver cannot link it to its own. |
| A digest of the content | Misses a lost value that has been overwritten since, although nodes have acted on it. |
| The chained hashes of the last 4,096 versions (chosen) | 32 KiB per node and 8 bytes per version sent. An older copy gets the whole state, so histories never mix. |

Entries of format 3 add no hash. Voters have snapshots at different indexes, so a chain that started at each one's snapshot would differ.

The first version cleared a divergence on any update without a conflict. The answer to a read has only the leader's last hash, which
an older copy cannot compare, and the test caught that. Only a comparison that succeeds now clears it.
