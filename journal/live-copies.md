# Sources always send to both home members

## Problem

A source sent to the primary alone, and *hedged* if receipts stopped for 150 ms or the primary's link was slower than another member's. Each backup
then offered the segment to both other members: 9 transmissions instead of 3, and a second write to the offer log, just when the nodes were busy.
Until the hedge began, a paused primary silenced both home members.

A member also measured a source's silence on its own clock. After a pause or a long turn of its loop, it reported the source as absent while the
source's frames waited in its socket.

## Decision

| Change | Test in `LiveCopyTest` | Before | After |
|---|---|---|---|
| The source sends a `LiveCopy` to each other home member, always. It has no receipt. | `pausedHomeMemberDelaysNoRowAtTheOther` | 150 ms | Under 20 ms |
| A copy waits in memory (`OfferBuffer`) until the log has an equal entry, which takes over its decoded rows. | `backupWritesNoOfferWhileItFollowsAPrimaryThatCannotCommit` | No copies | No second write |
| A backup applies the primary's checks to its own log, so a refused segment is not readable. | `backupExposesNoRowOfASegmentThatConflictsWithItsLog` | Failed | Passes |
| Silence excludes the time for which input has waited for the loop (`Scheduler.getNetworkLagNanos`). | `memberDoesNotTakeItsOwnPauseForTheAbsenceOfTheSource` | Absent after the pause | Never absent |

A healthy segment now takes 4 transmissions, of which one crosses the WAN as before. While the remote member gets copies it takes 5. The limit
in `IngestCommitPathTest` rose from 3.3 to 4.3 for that reason. Entries, terms and the commit rule are unchanged, so the [model](ingest-model.md) is too.

Deleted: the receipt gap and the comparison of transit times with their two constants, the forwarding of offers by backups, and the logging
of offers by the primary. A source that reaches only one member reaches the others through the transport's relay.

## Options not taken

- **Replicate to the home backup by reference**, which would keep 3 transmissions. The backup would log bytes that it got from the source, on the
  strength of a 64-bit digest, and would need a fetch for each copy that it missed. That puts a LAN transmission's worth of gain on the safety path.
- **Send copies to the remote member always.** It doubles the WAN bytes of ingest, for a member that scans read only after both home members have failed.
- **Count silence in ticks of the local loop.** A saturated loop runs its timers between two polls of its sockets, and has polled as rarely as
  7 times in 5 s.
