# N2094: each slow reader copied the unread record to its node's disk

Status: fixed

- **Found by** the stress tester, a model. Two readers had received 77 MB of a record of 400 MB, and their spools had 779 MB.
- **Cause.** A subscription left its replicas only after 900 ms without an event, so a steady slow reader fetched the record to its end.
- **Fix.** It also leaves them while over 24 MiB of stable output wait, until half of that is read. A correction is exempt, because live rows must overtake it, and its outage bounds it.
- **Rejected.** The quota of a stage's input. It evicts tentative segments, which a subscriber would fetch and deliver again.
- **Cost.** A reader that far behind gets no live status from the replicas meanwhile.
- **Test.** `SlowReaderSpoolTest`.
