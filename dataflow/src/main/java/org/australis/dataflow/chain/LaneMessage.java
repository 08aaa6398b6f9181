package org.australis.dataflow.chain;

import java.util.List;
import java.util.stream.Stream;
import org.australis.dataflow.deployment.FragmentId;

/** A message of a {@code Service.LANES} session, which the consumer opens. */
sealed interface LaneMessage {
    /** The consumer's first message. {@code isHead} selects the producer's scan output instead of its stage's output. */
    record Subscribe(FragmentId producer, boolean isHead, PlanFragment consumer) implements LaneMessage {}

    /**
     * What the replicas of the last stage need, as far as the consumer knows. It holds until the next one.
     *
     * @param requests the routes on which they need a new tree with an empty root
     */
    record Demand(List<Long> usedTreeIds, List<Route> requests) implements LaneMessage {
        static final Demand NONE = new Demand(List.of(), List.of());

        Demand addDemand(Demand other) {
            return new Demand(
                    Stream.concat(usedTreeIds.stream(), other.usedTreeIds.stream())
                            .distinct()
                            .toList(),
                    Stream.concat(requests.stream(), other.requests.stream())
                            .distinct()
                            .toList());
        }
    }

    /** The consumer needs no event of a tree before {@code nextSequence}. */
    record Acknowledgement(long treeId, long nextSequence) implements LaneMessage {
        /** The {@code nextSequence} of a consumer that cannot follow the tree. */
        static final long REFUSED = Long.MAX_VALUE;
    }

    /**
     * The producer's condition. It holds until the next one.
     *
     * @param isCurrent whether its stable output is within its deadline
     * @param trees those whose further events it can send without a gap
     * @param viableTreeIds those of them that advance on every stage up to the producer
     */
    record Offer(boolean isCurrent, List<Route> routes, List<LaneTree> trees, List<Long> viableTreeIds)
            implements LaneMessage {
        static final Offer NONE = new Offer(false, List.of(), List.of(), List.of());
    }

    /** The time before which the input of all scans is committed, as far as the producer knows. */
    record CommittedFrontier(long time) implements LaneMessage {}

    /** The event at index {@code sequence} of a tree. It takes {@code byteCount} of the session's window. */
    record Event(long treeId, long sequence, long byteCount, LaneEvent event) implements LaneMessage {}
}
