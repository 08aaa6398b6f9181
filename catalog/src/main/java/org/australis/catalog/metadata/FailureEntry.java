package org.australis.catalog.metadata;

import org.australis.catalog.CatalogKind;

/**
 * A replica that has stopped computing. It stays stopped for as long as this entry exists.
 *
 * @param reason for subscribers and operators
 * @param stableFrontier the end of the replica's stable output when it stopped
 * @param isFrontierFinal whether no earlier run of the replica can have delivered stable output beyond {@code stableFrontier}
 * @param retainedFrom the time before which the ingest logs refused input, or {@code Timestamps.BEGINNING}
 */
public record FailureEntry(
        long queryId,
        int stage,
        int partition,
        String node,
        Cause cause,
        String reason,
        long stableFrontier,
        boolean isFrontierFinal,
        long retainedFrom) {
    public static final CatalogKind<FailureEntry> KIND = new CatalogKind<>("failure", FailureEntry.class);

    /** Of the causes of one fragment's replicas, the earliest in this order is that of the fragment. */
    public enum Cause {
        /** The operators threw, exceeded a memory quota or contradicted a peer. */
        ERROR,
        /** The state is lost, and the retained input does not suffice to recompute it. */
        STATE_UNRECOVERABLE,
        /** The producers have trimmed the input that follows the replica's state, and no peer has a later state. */
        STATE_LOST
    }

    public String toName() {
        return queryId + "/" + stage + "/" + partition + "/" + node;
    }

    public boolean isOfFragment(int otherStage, int otherPartition) {
        return stage == otherStage && partition == otherPartition;
    }

    public FailureEntry withCause(Cause newCause, String newReason) {
        return new FailureEntry(
                queryId, stage, partition, node, newCause, newReason, stableFrontier, isFrontierFinal, retainedFrom);
    }

    public FailureEntry withNode(String newNode, boolean isNewFrontierFinal) {
        return new FailureEntry(
                queryId, stage, partition, newNode, cause, reason, stableFrontier, isNewFrontierFinal, retainedFrom);
    }
}
