package org.australis.dataflow.chain;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.deployment.FragmentId;

/** A message of a {@code Service.LANES} session, which the consumer opens. */
sealed interface LaneMessage {
    /** The consumer's first message. {@code isHead} selects the producer's scan output instead of its stage's output. */
    record Subscribe(FragmentId producer, boolean isHead, PlanFragment consumer) implements LaneMessage {}

    /**
     * What the replicas of the last stage need, as far as the consumer knows. It holds until the next one.
     *
     * @param timelyTreeIds those of {@code usedTreeIds} that are worth their processing time even if no input is absent
     * @param lostTreeIds those that a replica of any stage can no longer join, while it has no other tree with the history
     * @param requests the routes on which they need a new tree with an empty root
     * @param needsAllTrees whether the producers must also run the trees of the other chains
     * @param needsHistory whether they have only trees with an empty root, although a route is complete
     * @param refusesSnapshots whether some stage up to the last lacks the memory for another snapshot
     * @param resultFrontier just after a recent stable frontier of the last stage while that is late, or else {@code BEGINNING}
     */
    record Demand(
            List<Long> usedTreeIds,
            List<Long> timelyTreeIds,
            List<Long> lostTreeIds,
            List<Route> requests,
            boolean needsAllTrees,
            boolean needsHistory,
            boolean refusesSnapshots,
            long resultFrontier)
            implements LaneMessage {
        static final Demand NONE =
                new Demand(List.of(), List.of(), List.of(), List.of(), false, false, false, Timestamps.BEGINNING);

        static final Demand ALL_TREES =
                new Demand(List.of(), List.of(), List.of(), List.of(), true, false, false, Timestamps.BEGINNING);

        static final Demand NO_SNAPSHOTS =
                new Demand(List.of(), List.of(), List.of(), List.of(), false, false, true, Timestamps.BEGINNING);

        static Demand createRequest(List<Route> routes) {
            return new Demand(List.of(), List.of(), List.of(), routes, false, false, false, Timestamps.BEGINNING);
        }

        static Demand createLossReport(List<Long> treeIds) {
            return new Demand(List.of(), List.of(), treeIds, List.of(), false, false, false, Timestamps.BEGINNING);
        }

        boolean isResultLate() {
            return resultFrontier != Timestamps.BEGINNING;
        }

        Demand addDemand(Demand other) {
            return new Demand(
                    mergeIds(usedTreeIds, other.usedTreeIds),
                    mergeIds(timelyTreeIds, other.timelyTreeIds),
                    mergeIds(lostTreeIds, other.lostTreeIds),
                    Stream.concat(requests.stream(), other.requests.stream())
                            .distinct()
                            .sorted(Comparator.comparing(Route::toString))
                            .toList(),
                    needsAllTrees || other.needsAllTrees,
                    needsHistory || other.needsHistory,
                    refusesSnapshots || other.refusesSnapshots,
                    Math.max(resultFrontier, other.resultFrontier));
        }

        private static List<Long> mergeIds(List<Long> first, List<Long> second) {
            return Stream.concat(first.stream(), second.stream())
                    .distinct()
                    .sorted()
                    .toList();
        }
    }

    /** The consumer needs no event of a tree before {@code nextSequence}. */
    record Acknowledgement(long treeId, long nextSequence, Flow flow) implements LaneMessage {}

    /** What a producer does with the further events of a tree. The ordinals are part of the wire format. */
    enum Flow {
        /** It sends them. */
        OPEN,
        /** It holds them, and pauses unless another replica of the consumer takes them. */
        CONGESTED,
        /** It neither sends them nor waits. */
        CLOSED
    }

    /**
     * The producer's condition. It holds until the next one.
     *
     * @param timeliness that of its stable output, on the best path through all earlier stages
     * @param hasSteadyLag whether {@link LocalReplica.Condition#hasSteadyLag} holds at it or at an earlier stage
     * @param trees those whose further events it can send without a gap
     * @param viableTreeIds those of them that advance on every stage up to the producer
     */
    record Offer(
            Timeliness timeliness,
            boolean hasSteadyLag,
            List<Route> routes,
            List<LaneTree> trees,
            List<Long> viableTreeIds)
            implements LaneMessage {
        static final Offer NONE = new Offer(Timeliness.BLOCKED, false, List.of(), List.of(), List.of());
    }

    /** The time before which the input of all scans is committed, as far as the producer knows. */
    record CommittedFrontier(long time) implements LaneMessage {}

    /** The event at index {@code sequence} of a tree. It takes {@code byteCount} of the session's window. */
    record Event(long treeId, long sequence, long byteCount, LaneEvent event) implements LaneMessage {}
}
