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

## A revision under the label of the version that it replaces

The history checker's `MISSING_INPUT` found tentative spans without the rows of sites that they did not name as absent: 70 events
after three faults on 36 nodes (seed 8191), and 15 after a split on 9 nodes (seed 698699).

A revision can weigh more than the version that it improves, if it lists both an absent fragment and the sites that the fragment had
hidden. So a replica published every heavier revision under its earlier list of missing input. That assumed that a replica's input only
grows. It does not: a feed also takes a version that lacks *other* input, if it weighs less or by the rule above. The next revision
then lacked rows that the earlier list declared present. The evidence fits: `absent r12[23]` came with 24 totals, and a second later
with 23, without site 22. The cause was derived from the event logs and the code; the cluster runs were not repeated.

| Option | Verdict |
|---|---|
| Never reuse the earlier list | Withholds the rows of a fragment that has returned. |
| Add the other sites as `backlog`, which has no weight | The cause would be false, and the next stage drops it from its own list. |
| Reuse the list only if it covers the revision's absent input | Chosen (`RevisionLabelTest`). Otherwise the earlier version stays, and its list is true. |

An absent fragment counts as covering every site, as it does in the checker. Wrong first guesses were lanes that start from empty
state, rows lost in a restart, and the coalescing of segments.
