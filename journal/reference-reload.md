# Reloading a reference table

**Problem.** New rows needed `DROP QUERY ... PURGE` of every reader.

| Option | Verdict |
|---|---|
| Replace every reader at a boundary (57b8e18f) | No. It loses long state, made 72 rows late (N993), and after a restore changed 640 of 5,500 stable rows (N1002). |
| One schedule per table | No. A reader whose streams are closed is limited by no fence, so its replicas could disagree. Repairs and recomputed versions also need the schedule of their original. |
| A schedule in each `QueryEntry` | Chosen. A version that the fence limits gets a `ReferenceSwitch`, and repairs and successors copy the list. |
| Restart the replicas at a reload | No. Each would compute up to 10 s since its checkpoint again, all at once. |
| Read the schedule at each batch, and start a new run on the same stable state | Chosen. The new run has no tentative lane, so none that has joined the earlier rows can be confirmed. |

A stable step cannot pass the fence before its node has the new schedule, so it joins the same rows on every replica and in every replay job.
A later stage accepts the head's confirmation without a fence of its own. So a reload is refused while a plan of several stages has the join outside its scans.

Earlier generations are deleted at the next reload, once the trim limit and every replica's checkpoint, less the lookback, have passed their end.
A step that needs a deleted generation fails its replica, and never joins other rows.
A recovery starts after the deleted generations (bugs/N4501-recovery-joins-deleted-reference-rows.md).
