package org.australis.catalog.raft;

import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteResponse;
import org.australis.core.time.Timestamps;

/**
 * Avoids split votes. The followers of a lost leader time out within less than a round trip of each other, so several
 * would become candidates. A voter that has just supported a rival ignores the answers to its own pre-vote for a while.
 * Raft tolerates lost messages, so this cannot affect safety.
 */
final class ElectionFilter {
    private static final long SUPPRESSION_NANOS = 600 * Timestamps.MILLISECOND;

    /** A rival that cannot win must not suppress this voter for ever. */
    private static final long MIN_SUPPRESSION_INTERVAL_NANOS = 2 * Timestamps.SECOND;

    private final String localNode;
    private long suppressedUntilNanos;
    private long nextSuppressionNanos;

    ElectionFilter(String localNode) {
        this.localNode = localNode;
    }

    void recordSentMessage(VoterId target, RaftMessage message, long nowNanos) {
        if (message instanceof VoteResponse vote && vote.isGranted()) {
            suppressedUntilNanos = nowNanos + SUPPRESSION_NANOS;
        } else if (message instanceof PreVoteResponse preVote
                && preVote.isGranted()
                && target.node().compareTo(localNode) < 0
                && nowNanos >= nextSuppressionNanos) {
            suppressedUntilNanos = nowNanos + SUPPRESSION_NANOS;
            nextSuppressionNanos = nowNanos + MIN_SUPPRESSION_INTERVAL_NANOS;
        }
    }

    boolean isSuppressed(RaftMessage message, long nowNanos) {
        return message instanceof PreVoteResponse && nowNanos < suppressedUntilNanos;
    }
}
