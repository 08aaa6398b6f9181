# N2901: `stalled` while tentative output arrives over a saturated link

Status: fixed

- **Found by** the lead developer, a model, with soak seed 96001132, whose links have 2,889 bytes of credit and whose steps have one row.
- **Symptom.** The state alternates between `tentative` and `stalled`, with the last stage named as absent.
- **Cause.** Output arrived in bursts, one per round trip, and nearly `max_delay` old. The replica had newer input, but its status waited behind the segments.
- **Fix.** When credit returns and the next segment has waited for 375 ms, the replica first sends the origin of its newest input. A whole status would announce frontiers, and so cause fetches of the waiting segments.
- **Cost.** A new feed message of 9 bytes, within protocol 6.
- **Remaining.** That seed's rows are late, as its links lack the bandwidth, and so is the label that names an absent site.
- **Test.** `StallDetectorTest.saturatedLinkIsNoStall`.
