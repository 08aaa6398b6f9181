package org.australis.protocol.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.protocol.feed.FeedState;
import org.australis.protocol.feed.MissingInput;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as one node can see it. Timestamps are event-time nanoseconds.
 *
 * @param ready whether the catalog is available and the round trips between all regions have been measured
 * @param restoreHold why a restore makes the answering node refuse input, or empty
 */
public record ClusterStatus(
        boolean ready,
        boolean catalogAvailable,
        String restoreHold,
        List<NodeStatus> nodes,
        List<RegionLink> links,
        List<StreamStatus> streams,
        List<QueryStatus> queries) {
    /** The round trip between two regions, as the catalog records it. */
    public record RegionLink(String firstRegion, String secondRegion, long roundTripNanos) {}

    /** A stage's delay budget, and the nodes that are assigned to it, whether or not they answer. */
    public record StageStatus(long deadlineNanos, List<List<String>> replicasByPartition) {}

    /**
     * A node.
     *
     * @param ready whether it answered and has a copy of the catalog
     * @param diskLow whether it refuses some input for lack of disk space
     * @param diskProblem "full" or "stalled" if it answers but cannot write, or empty
     * @param overloaded whether live work was queued for over 200 ms, or has used half of its deadline
     * @param catalogProblem why it does not count as a catalog voter or cannot update its copy, or empty
     * @param disk null if it has not answered
     */
    public record NodeStatus(
            String name,
            String region,
            String url,
            boolean reachable,
            boolean ready,
            long heapUsedBytes,
            boolean diskLow,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
            String diskProblem,

            boolean overloaded,
            String catalogProblem,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            DiskStatus disk) {}

    /**
     * The disk of a node.
     *
     * @param secondsUntilFull by the growth of the last minutes; null if there is none, or the node has no ingest log
     */
    public record DiskStatus(long usableBytes, @Nullable Long secondsUntilFull, List<TrimHold> trimHolds) {}

    /**
     * An ingest log that keeps rows beyond its table's retention.
     *
     * @param holder "query NAME", "the slowest stream" or "a backup"
     */
    public record TrimHold(String table, String region, String holder) {}

    /**
     * A stream.
     *
     * @param state active, paused, closed or unknown
     * @param abandonedSpans the spans of pauses, and the holes that a pause or close has filled
     * @param laterSpans the committed spans after {@code committedFrontier}, each of which follows a hole
     * @param holeIdleNanos for how long the member has received nothing for the first hole; 0 without a hole
     * @param syncNanos how long a sync takes on the slowest disk of its ingest members
     * @param clockTime the wall clock of its ingest members
     * @param refusedTime the time of its last segment if that exceeded {@code max_clock_skew}, or else BEGINNING
     * @param rowsEnd the nanosecond after its latest committed row, or BEGINNING
     * @param restoreTime the time before which a restore may have lost spans, or BEGINNING if none has followed its last pause
     */
    public record StreamStatus(
            String table,
            String name,
            String site,
            String region,
            String state,
            long committedFrontier,
            long liveFrontier,
            List<Span> abandonedSpans,
            List<Span> laterSpans,
            long holeIdleNanos,
            boolean sourceConnected,
            long syncNanos,
            long clockTime,
            long refusedTime,
            long rowsEnd,
            long restoreTime) {
        /** Shares the values that most streams have in common, which a decoder creates once per stream. */
        public StreamStatus {
            table = table.intern();
            region = region.intern();
            state = state.intern();
            abandonedSpans = List.copyOf(abandonedSpans);
            laterSpans = List.copyOf(laterSpans);
        }

        /** Returns whether {@code time} is in a committed span and after every committed row. */
        public boolean isCommittedEmpty(long time) {
            return time >= rowsEnd
                    && time < findLastBoundary()
                    && computeCommittedSpans().contains(time, time + 1);
        }

        /** Returns the end of the last committed span. */
        public long findLastBoundary() {
            return laterSpans.isEmpty()
                    ? committedFrontier
                    : laterSpans.getLast().to();
        }

        /** Returns the committed spans, and the time before the stream's start. */
        public SpanSet computeCommittedSpans() {
            SpanSet spans = new SpanSet();
            spans.add(Timestamps.BEGINNING, committedFrontier);
            laterSpans.forEach(span -> spans.add(span.from(), span.to()));
            return spans;
        }

        /** Returns the uncommitted spans before the last committed one. */
        public List<Span> listHoles() {
            return laterSpans.isEmpty()
                    ? List.of()
                    : computeCommittedSpans().findGaps(committedFrontier, findLastBoundary());
        }
    }

    /**
     * A query. The state, live frontier and missing input are those of its most advanced output replica.
     *
     * @param stableFrontier the end of the contiguous stable record, over all versions
     * @param recordReachable whether the replicas that determine {@code stableFrontier} have answered. Otherwise it is a lower bound.
     * @param recordFailure why the record does not continue, or empty. A drop does not clear it.
     * @param scanErrorCount expression evaluations that failed in its scans, for the stable output
     * @param planProblem why its stored plan is outdated, or empty
     */
    public record QueryStatus(
            String name,
            FeedState state,
            boolean dropped,
            long maxDelayNanos,
            long stableFrontier,
            boolean recordReachable,
            String recordFailure,
            long liveFrontier,
            List<MissingInput> missing,
            List<Blocker> blockers,
            List<StageStatus> stages,
            List<FragmentStatus> fragments,
            List<FallbackStatus> fallbackHeads,
            long scanErrorCount,
            String planProblem) {
        /** Returns the failed expression evaluations of its scans and stages. Of each fragment's replicas, one counts. */
        public long countExpressionErrors() {
            Map<List<Long>, Long> countsByFragment = new HashMap<>();
            fragments.forEach(replica -> countsByFragment.merge(
                    List.of(replica.queryId(), (long) replica.stage(), (long) replica.partition()),
                    replica.errorCount(),
                    Math::max));
            return countsByFragment.values().stream().reduce(scanErrorCount, Long::sum);
        }

        /** Returns the correction of the most advanced output replica, or null unless the query is correcting. */
        public @Nullable Correction findCorrection() {
            return fragments.stream()
                    .filter(_ -> state == FeedState.CORRECTING)
                    .max(Comparator.comparingInt(FragmentStatus::stage)
                            .thenComparingLong(FragmentStatus::stableFrontier))
                    .map(FragmentStatus::correction)
                    .orElse(null);
        }
    }

    /** A running fallback head, which computes tentative output for subscribers that reach no chain. Its state is tentative or stalled. */
    public record FallbackStatus(
            long queryId,
            String node,
            FeedState state,
            int subscriberCount,
            long liveFrontier,
            List<MissingInput> missing) {}

    /**
     * How far a correction has come.
     *
     * @param progress the stable share of the output since the fault began, from 0 to 1
     * @param remainingNanos the estimated time until the output is stable and current; null while the backlog is not
     *     shrinking
     */
    public record Correction(double progress, @Nullable Long remainingNanos) {}

    /**
     * The work of a replica's lanes since it started. Replay jobs, which several queries share, do not count.
     *
     * @param inputRowCount an estimate
     * @param computeNanos the elapsed time of its steps
     * @param latencyNanos the age of the oldest input of its last live output, when that was produced; null before any
     * @param queryCores the threads that the live steps of its whole query have recently kept busy on its node
     * @param deprioritized whether the node is saturated, and runs the query last because it uses more than its share
     */
    public record Cost(
            long inputRowCount,
            long computeNanos,
            @Nullable Long latencyNanos,
            double queryCores,
            boolean deprioritized) {
        public Cost(long inputRowCount, long computeNanos, @Nullable Long latencyNanos) {
            this(inputRowCount, computeNanos, latencyNanos, 0, false);
        }
    }

    /**
     * One replica of a fragment.
     *
     * @param checkpointTime the time up to which its output is durable, and its state too unless it has stopped
     * @param retainedFrom the time before which its output is trimmed
     * @param stateBytes the size of its stable state on the heap, to which that in files adds {@code fileBytes}
     * @param errorCount expression evaluations that failed and yielded NULL
     * @param failure why the replica has stopped, or empty
     * @param finished whether it will never read input again
     * @param dropped whether it has learned that its version is dropped, which needs a sync of its node's catalog
     * @param frontierFinal whether it has all stable output that an earlier run or an evicted peer may have delivered
     * @param hasUnresolvedDamage whether its output has a damaged span that a peer may still have
     * @param correction null unless the replica is correcting
     */
    public record FragmentStatus(
            long queryId,
            int stage,
            int partition,
            String node,
            FeedState state,
            long stableFrontier,
            long liveFrontier,
            long checkpointTime,
            long retainedFrom,
            List<MissingInput> missing,
            long stateBytes,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) long fileBytes,
            long errorCount,
            String failure,
            boolean finished,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean dropped,
            boolean frontierFinal,
            boolean hasUnresolvedDamage,
            @Nullable Correction correction,
            Cost cost) {
        /** The {@code failure} of a replica that cannot compute what it lacks. */
        public static final String TRIMMED_INPUT =
                "input that this replica needs has been trimmed; it is waiting to copy a peer";

        public boolean hasStopped() {
            return !failure.isEmpty() && !failure.equals(TRIMMED_INPUT);
        }
    }
}
