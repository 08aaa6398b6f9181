# U21: A SELECT of a named span succeeded without committed rows in it

Status: fixed

Admitted by the manual, and reproduced by the SELECT tester, a model. One silent stream, or an upper bound before the trim limit, gave 0 rows and a notice.

**Cause.** Only a lower bound was compared with the trim limit, and a lagging stream never failed a statement.

**Fix.** A statement fails with `not_found` if its upper bound is trimmed. It fails with `unavailable`, and names the stream, if its span has times between the frontier and the latest
committed row, and these two are over a minute apart. A minute is the default of `max_clock_skew`; within it, a dashboard's "until now" keeps working. A frontier before the trim limit fails too.
A statement that names no time still reads up to the frontier, and says so.

**Cost.** Availability: while a site is silent and not paused, a SELECT of recent times of its table fails.

**Tests.** `OneShotCompletenessTest.namedSpanFailsIfAStreamLagsBeyondTheOrdinarySkew`, `namedTimeThatIsTrimmedIsRefused` and `frontierBeforeTheRetainedRowsIsRefused`; `SelectTest.namedSpanFailsWhileAStreamLags`.
