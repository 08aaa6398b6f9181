# N387: Repeating a replacement after a restore changed stable rows

Status: fixed

- **Found by** the operator tester, a model, who followed the manual: with the original boundary as `start`, a window query was replaced one window later, and a `LAG` lost its history.
- **Cause.** The `start` of a replacement limits its input. No statement could name the boundary, so the procedure could not work.
- **Fix.** The option `boundary` names it. The statement takes over exactly there, or is refused.
- **Rejected.** Reading `start` as the boundary. An unbounded lookback needs both times, and existing scripts rely on the limit.
- **Test.** `RepeatedReplacementTest`.
