package org.australis.dataflow.stage;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.australis.core.batch.Batch;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.deployment.FragmentId;
import org.australis.dataflow.exchange.FeedReceiver;
import org.australis.dataflow.feed.Feed;
import org.australis.dataflow.feed.FeedId;
import org.australis.dataflow.feed.Label;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.feed.Segment;
import org.australis.dataflow.feed.StopReason;
import org.australis.engine.plan.QueryPlan;
import org.australis.protocol.feed.MissingInput;
import org.australis.protocol.feed.MissingInputs;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * The stable input of one replica from every partition of its producing stages. What the replica has not read yet is spooled up to a
 * quota, and the rest is fetched when there is space. All calls are on the event loop.
 */
public final class ProducerFeeds {
    /** Learns of the input's changes. */
    public interface Listener {
        /** A producer has pushed a span whose input was sent at {@code originNanos}. A gap may precede it. */
        void onLiveSpan(long from, long to, long originNanos);

        /** {@link #findInputOriginNanos} may have advanced. */
        void onInputOrigin();

        void onChange();

        /** The spool cannot be written or read. */
        void onFailure(RuntimeException error);
    }

    /** The feed begins no earlier than {@code start}, before which the producer has no rows. */
    private record Producer(int port, int stage, int partition, long start, Feed feed, FeedReceiver receiver) {}

    private record ReceiverListener(Listener listener) implements FeedReceiver.Listener {
        @Override
        public void onSegment(Segment segment, List<Span> changedSpans, long originNanos) {
            if (originNanos != OriginTimeline.NO_ORIGIN) {
                listener.onLiveSpan(segment.from(), segment.to(), originNanos);
            }
            listener.onChange();
        }

        @Override
        public void onConfirmation() {
            listener.onChange();
        }

        @Override
        public void onInputOrigin() {
            listener.onInputOrigin();
        }

        @Override
        public void onStorageFailure(RuntimeException error) {
            listener.onFailure(error);
        }
    }

    private final Endpoint endpoint;
    private final DeployedQuery query;
    private final String directory;
    private final List<Producer> producers = new ArrayList<>();

    /** Creates the input of a fragment, to be read from {@code start} on. {@link #updateReplicas} connects it. */
    public ProducerFeeds(
            Endpoint endpoint, DeployedQuery query, int stage, int partition, long start, Listener listener) {
        this.endpoint = endpoint;
        this.query = query;
        long queryId = query.getEntry().id();
        directory = new FragmentId(queryId, stage, partition).toDirectory() + "/spool";
        endpoint.storage().delete(directory);
        List<QueryPlan.StageInput> inputs = query.getStage(stage).inputs();
        for (int port = 0; port < inputs.size(); port++) {
            QueryPlan.StageInput input = inputs.get(port);
            int partitionCount =
                    input.scan() ? 0 : query.getStage(input.index()).partitionCount();
            long producerStart = query.getEntry().computeInputStart(input);
            for (int index = 0; index < partitionCount; index++) {
                Feed feed = new Feed(
                        endpoint.storage(),
                        directory + "/" + producers.size(),
                        Math.max(start, producerStart),
                        endpoint.capacities());
                feed.limitMemory(endpoint.heap());
                FeedReceiver receiver = new FeedReceiver(
                        endpoint,
                        new FeedId(queryId, input.index(), index, partition),
                        feed,
                        new ReceiverListener(listener));
                receiver.enableDeferredExtension();
                producers.add(new Producer(port, input.index(), index, producerStart, feed, receiver));
            }
        }
    }

    /** Returns {@code Timestamps.END} if the stage reads no other stage. */
    public long getStableFrontier() {
        long frontier = Timestamps.END;
        for (Producer producer : producers) {
            frontier = Math.min(frontier, producer.feed().getStableFrontier());
        }
        return frontier;
    }

    /** Returns a time in {@code (from, limit]} up to which each feed has one block, or its share of {@code maxRowCount}, and a bounded decoded size. */
    public long findStepEnd(long from, long limit, int maxRowCount) {
        long end = limit;
        for (Producer producer : producers) {
            end = from < producer.start()
                    ? Math.min(end, producer.start())
                    : producer.feed().findDecodingStepEnd(from, end, Math.ceilDiv(maxRowCount, producers.size()));
        }
        return end;
    }

    /** Returns the segments of each port, which any thread may decode. {@code to} must not exceed the stable frontier. */
    public Map<Integer, List<Segment>> read(long from, long to) {
        Map<Integer, List<Segment>> segmentsByPort = new TreeMap<>();
        for (Producer producer : producers) {
            for (Segment segment : producer.feed().read(Math.max(from, producer.start()), to)) {
                segmentsByPort
                        .computeIfAbsent(producer.port(), _ -> new ArrayList<>())
                        .add(segment.loadIntoMemory());
            }
        }
        return segmentsByPort;
    }

    /** Stores a tentative {@code segment} of a producing stage. It becomes stable if that stage confirms its digest. */
    public void addTentativeSegment(int port, int partition, Segment segment) {
        for (Producer producer : producers) {
            if (producer.port() == port && producer.partition() == partition) {
                producer.feed().accept(segment);
            }
        }
    }

    /** Like {@link #addTentativeSegment}, without rows, for each part of {@code span} that has no segment. */
    public void fillTentativeGaps(Span span, Label label) {
        for (Producer producer : producers) {
            for (Span gap : producer.feed().findGaps(span.from(), span.to())) {
                producer.feed().accept(Segment.create(gap.from(), gap.to(), Batch.EMPTY, label));
            }
        }
    }

    /** Discards the input before {@code cursor}, which may be beyond the stable frontier. */
    public void advanceTo(long cursor) {
        for (Producer producer : producers) {
            producer.feed().skipTo(cursor);
            producer.feed().trim(cursor);
            producer.receiver().resumeFetch();
        }
    }

    /** Connects to the replicas that the catalog lists. */
    public void updateReplicas() {
        producers.forEach(
                producer -> producer.receiver().setReplicas(query.getReplicas(producer.stage(), producer.partition())));
    }

    /** Applies the quota, and reacts to failed replicas. */
    public void poll() {
        for (Producer producer : producers) {
            // A fetch starts when half of the quota is free, and should be able to use the connection's credit.
            producer.feed()
                    .applyQuota(Math.max(
                            2L * endpoint.capacities().creditBytes(),
                            Math.ceilDiv(endpoint.capacities().spoolQuotaBytes(), producers.size())));
            producer.receiver().poll();
        }
    }

    /** Lets the producers discard their output before {@code time}. */
    public void reportCheckpoint(long time) {
        producers.forEach(producer -> producer.receiver().reportCheckpoint(time));
    }

    /** Returns why no input can arrive, an empty list if some can or all producers have finished, or null while that is not known. */
    public @Nullable List<MissingInput> findStallCause() {
        boolean isKnown = true;
        List<MissingInput> causes = new ArrayList<>();
        for (Producer producer : producers) {
            long frontier = producer.feed().getStableFrontier();
            if (frontier == Timestamps.END) {
                continue;
            }
            List<MissingInput> cause = producer.receiver()
                    .findReportedStall(() -> query.describeFragment(
                                    MissingInput.Cause.ABSENT, producer.stage(), producer.partition())
                            .withSince(frontier));
            if (cause == null) {
                isKnown = false;
            } else if (cause.isEmpty()) {
                return cause;
            } else {
                causes.addAll(cause);
            }
        }
        return isKnown ? MissingInputs.merge(causes) : null;
    }

    /** Returns why all replicas of a producer have stopped, if its output ends by {@code cursor}; otherwise null. */
    public @Nullable StopReason findFailure(long cursor) {
        for (Producer producer : producers) {
            StopReason failure = producer.receiver().findFailure();
            if (failure != null && producer.feed().getStableFrontier() <= cursor) {
                return failure;
            }
        }
        return null;
    }

    /** Returns whether the responsive replicas of some producer have refused the next input. */
    public boolean isTrimmed() {
        return producers.stream()
                .anyMatch(producer ->
                        producer.receiver().findRetainedFrom() > producer.feed().getStableFrontier());
    }

    /** Returns whether every replica of some producer has refused the next input. */
    public boolean isTrimmedEverywhere() {
        return producers.stream().anyMatch(producer -> producer.receiver().isTrimmedEverywhere());
    }

    /** Returns whether a producer has announced stable output that has not arrived. */
    public boolean hasStableBacklog() {
        return producers.stream().anyMatch(producer -> producer.receiver().hasStableBacklog());
    }

    /** See {@link FeedReceiver#getInputOriginNanos}. */
    public long findInputOriginNanos() {
        long originNanos = OriginTimeline.NO_ORIGIN;
        for (Producer producer : producers) {
            originNanos = Math.max(originNanos, producer.receiver().getInputOriginNanos());
        }
        return originNanos;
    }

    public void close() {
        for (Producer producer : producers) {
            producer.receiver().close();
            producer.feed().close();
        }
        endpoint.storage().delete(directory);
    }
}
