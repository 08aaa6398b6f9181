# N2540: the upgrade recomputes delivered rows of a query with N2001

Status: closed with an upgrade step, since no later release can repeat those rows

- **Found by** the operator tester, a model.
- **Symptom.** A query with [N2001](N2001-having-on-two-window-sizes.md) had input just before its nodes were stopped for the upgrade. Afterwards 15 of its 247 delivered rows had changed, and it failed, because its replicas differed.
- **Cause.** A restarted replica computes its output since the last checkpoint again. The wrong rows of 322e186d depended on where its steps ended, which is not stored. A restart with 322e186d changes them too.
- **Rejected.** Keeping the former condition for stored plans, and replacing those at a boundary, as for other [outdated plans](K14-stored-plans.md). That needs a former result that can be repeated.
- **Remedy.** The upgrade step stops the sources 25 s before the nodes, so that every replica has a checkpoint at the end of its output. With it, the tester's script finds no changed row.
- **Limit.** A later repair of a block that is damaged in every replica computes the right rows, not the delivered ones.
- **Test.** None in this release can produce the former rows.
