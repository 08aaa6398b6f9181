package org.australis.dataflow.head;

import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.australis.catalog.metadata.QueryStreams;
import org.australis.core.io.Environment;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.input.InputProvider;
import org.australis.dataflow.input.ScanReader;
import org.australis.ingest.log.StreamSet;
import org.jspecify.annotations.Nullable;

/**
 * Observes the live input of a query until it shows where a {@link FallbackRun} can begin. A node without a replica knows no event
 * time. Its readers also make the members send their recent rows before the run needs them.
 */
public final class FallbackStart implements ScanReader.Listener {
    /** Members report the last 5 s of input, so the output begins at most {@link LaneSet#HORIZON} before the newest. */
    private static final long MAX_DISTANCE_BEFORE_LIVE_INPUT = LaneSet.HORIZON * 2 / 3;

    /** The output begins at {@code outputFrom}. Input from {@code liveFrontier} on is pushed to the node. */
    public record Position(long outputFrom, long liveFrontier) {}

    private final Environment environment;
    private final ScanInputs inputs;
    private final long minOriginNanos;

    private long firstSpanNanos = Long.MAX_VALUE;
    private long liveFrom = Timestamps.END;
    private long liveFrontier = Timestamps.BEGINNING;

    /** The start of the input that was sent after {@link #minOriginNanos}. It precedes a subscriber's frontier if a source lags. */
    private long undeliveredFrom = Timestamps.END;

    /** {@code requestNanos} is when the first subscriber asked for the head. */
    public FallbackStart(Environment environment, InputProvider input, DeployedQuery query, long requestNanos) {
        this.environment = environment;
        // The request follows the fault by the failure timeout, and the output of the input just before the fault was
        // in flight.
        minOriginNanos = requestNanos - 3 * environment.timeouts().failureTimeoutNanos();
        inputs = new ScanInputs(
                input,
                query,
                IntStream.range(0, query.getEntry().scans().size()).boxed().toList(),
                this);
    }

    /**
     * Returns null until live input has arrived, and the members of all regions that pass {@code isReachable} have had the time to answer.
     *
     * @param requestedFrom the end of the output that the subscribers have
     */
    public @Nullable Position findPosition(long requestedFrom, Predicate<String> isReachable) {
        if (liveFrom == Timestamps.END) {
            return null;
        }
        long outputFrom = Math.min(
                undeliveredFrom,
                Math.max(requestedFrom, Timestamps.subtract(liveFrom, MAX_DISTANCE_BEFORE_LIVE_INPUT)));
        outputFrom =
                Math.clamp(outputFrom, Timestamps.MIN_ROW_TIME, Math.max(Timestamps.MIN_ROW_TIME, liveFrontier - 1));
        StreamSet unavailable = inputs.findCoverage(outputFrom, outputFrom + 1).unavailable();
        boolean awaitsRegion = inputs.getIndex().getRegions().stream()
                .anyMatch(region ->
                        isReachable.test(region.name()) && region.knownStreams().intersects(unavailable));
        return awaitsRegion
                        && environment.clock().monotonicNanos() - firstSpanNanos
                                < 2 * environment.timeouts().failureTimeoutNanos()
                ? null
                : new Position(outputFrom, liveFrontier);
    }

    /** Returns the version of the streams that the readers were opened with. */
    public QueryStreams getStreams() {
        return inputs.getStreams();
    }

    public void close() {
        inputs.close();
    }

    @Override
    public void onLiveSpan(StreamSet streams, long from, long to, long originNanos) {
        if (to != Timestamps.END) {
            firstSpanNanos = Math.min(firstSpanNanos, environment.clock().monotonicNanos());
            liveFrom = Math.min(liveFrom, from);
            liveFrontier = Math.max(liveFrontier, to);
            undeliveredFrom = originNanos > minOriginNanos ? Math.min(undeliveredFrom, from) : undeliveredFrom;
        }
    }

    @Override
    public void onChange() {}
}
