# K22: A dropped query held its input if an earlier stage had failed

Status: fixed

- **Found.** It was known from the project's journal, docs and tests.
- **Cause.** The last stage waited for input up to the end of the record, which the failed stage would never send.
- **Fix.** A stage of a dropped query finishes once it has processed all output of a producer whose replicas have all finished. Earlier stages stop at the
  end of the record too, and are replaced like any other while the drain lasts.
- **Test.** `StoppedRecordTest.droppedQueryReleasesItsInputIfAnEarlierStageFails`.
