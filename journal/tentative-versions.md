# Choosing between replicas' tentative versions

Two of 500 random simulations missed `Freshness`. Seeds are those of commit 62e815b; both pass there with these changes.

## Versions that lack different input (seed 2304)

Two storms were 250 ms apart. In between, a subscriber got a span from a distant replica, and then rejected its local replica's version,
which lacked no less input but had the local rows. The distant replica was cut off before it could revise, so those rows waited 11 s.

| Option | Verdict |
|---|---|
| Merge the two versions | Possible only for monotonic queries. The union of two counts or anti-joins is not the result of any input. |
| The later version wins | When a split heals, each side's last 3 s would be undone by the other side's view, and every stage would revise, just as the correction starts. |
| Keep the rejected version for 2 s, and use it if the winner's replica goes silent | Chosen. A replica that stays reachable gets the missing input by relay and revises. |

A first attempt required the other replica to be responsive when the version was rejected, and did not fix the seed. The rule is now
that another replica has sent the span and is silent, while the sender is responsive.

## Returning to a restarted ingest member (seed 2223)

While commits were blocked, both members held their uncommitted input until the scan's deadline. The consumer released its hedge because
the restarted member answered. That member had lost the origins of 0.7 s of input, so the rows were 230 ms late. The hedge is now kept
until the preferred member has delivered a segment, by when the other has delivered everything older. Storing origins was rejected:
they are monotonic-clock values, which mean nothing after a reboot.
