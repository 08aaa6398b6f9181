# N4900: a member pushed the span of an expired offer as complete and empty

Status: fixed

- **Found by** a review of the live input's shared state, by a model.
- **Symptom.** Tentative output lacked rows without naming their streams. It needed a member or fallback receiver with little disk space, over 16 distinct boundaries, and usually a deadline above 8 s.
  Stable output was not affected, since the member closes its sessions when its log covers an expired offer.
- **Cause.** Offers expire after 6 to 12 s without ending the subscriptions. `BoundaryRounder` holds a tail for up to 11 s, and extends a span over earlier offers. `EncodingRound` then read the span without checking that the member still had it.
- **Fix.** A round checks each span when it reads it, and only announces one that the member lacks in part.
- **Test.** `BoundaryGridTest.tailWhoseOfferHasExpiredIsAbsentInsteadOfEmpty`.
