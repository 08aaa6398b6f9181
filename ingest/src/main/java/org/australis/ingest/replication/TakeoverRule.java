package org.australis.ingest.replication;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.protocol.source.LogOutline;
import org.australis.protocol.source.LogPosition;

/**
 * The trust rule. A committed entry is on every member of the set that committed it, so one member that has lost
 * nothing knows all of them. A member that has restarted may have an empty or rolled-back disk.
 */
final class TakeoverRule {
    private TakeoverRule() {}

    /**
     * Returns whether the log of {@code candidate} holds every committed entry. For each set since the candidate's last
     * term, the log must be at least as complete as that of one trusted member, or as those of all members.
     */
    static boolean isLogComplete(PartitionEntry entry, String candidate, Map<String, Probes.Status> statuses) {
        Probes.Status own = statuses.get(candidate);
        if (own == null || !own.eligible()) {
            return false;
        }
        for (PartitionEntry.ReplicaSet set : entry.listReplicaSets()) {
            List<Probes.Status> witnesses = listWitnesses(set, own.lastPosition(), statuses);
            boolean isOverridden = set.epoch() <= own.overriddenEpoch()
                    && witnesses.size()
                            == set.members().stream()
                                    .filter(statuses::containsKey)
                                    .count();
            if (set.epoch() >= own.lastPosition().term().epoch()
                    && !isOverridden
                    && (witnesses.size() < set.members().size() || hasLostAllCopies(witnesses, statuses.values()))
                    && witnesses.stream()
                            .noneMatch(witness -> witness.trusted() || isFoundingProcess(entry, witness))) {
                return false;
            }
        }
        return true;
    }

    /**
     * Returns whether {@code log} is complete without the assumption that one member of each set has
     * kept its disk: for each set since its last term, one such member has proved it.
     */
    static boolean hasCurrentWitnesses(PartitionEntry entry, LogOutline log, Map<String, Probes.Status> statuses) {
        long verifiedEpoch = findVerifiedEpoch(log);
        return entry.listReplicaSets().stream()
                .filter(set -> set.epoch() >= verifiedEpoch)
                .allMatch(set -> listWitnesses(set, log.getLastPosition(), statuses).stream()
                        .anyMatch(Probes.Status::current));
    }

    /** A process that has run since before the first set was recorded has every entry of that set, also before its first commit. */
    private static boolean isFoundingProcess(PartitionEntry entry, Probes.Status witness) {
        return entry.epoch() == PartitionEntry.computeFirstEpoch(entry.getGeneration())
                && entry.joinedProcessIds().containsValue(witness.processId());
    }

    /** Returns the epoch of the last term with two entries. A primary without witnesses logs the restore time as its second. */
    private static long findVerifiedEpoch(LogOutline log) {
        long lastIndex = log.lastIndex();
        for (LogPosition start : log.termStarts().reversed()) {
            if (start.index() < lastIndex) {
                return start.term().epoch();
            }
            lastIndex = start.index() - 1;
        }
        return 0;
    }

    /** Returns the members of {@code set} whose logs are no more complete than one that ends at {@code position}. */
    private static List<Probes.Status> listWitnesses(
            PartitionEntry.ReplicaSet set, LogPosition position, Map<String, Probes.Status> statuses) {
        return set.members().stream()
                .map(statuses::get)
                .filter(status -> status != null && status.lastPosition().compareTo(position) <= 0)
                .toList();
    }

    /**
     * The rule of all members assumes one intact copy. A damaged one is known not to be it, as is an empty one beside it,
     * unless a holder of an earlier set is intact: the newcomers of a set that has committed nothing are empty too.
     */
    private static boolean hasLostAllCopies(List<Probes.Status> witnesses, Collection<Probes.Status> holders) {
        return witnesses.stream().allMatch(Probes.Status::damaged)
                || (witnesses.stream().anyMatch(Probes.Status::damaged)
                        && holders.stream()
                                .allMatch(status -> status.damaged()
                                        || status.lastPosition().index() == 0));
    }
}
