package org.australis.dataflow.input;

import java.util.List;
import java.util.function.Predicate;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.catalog.placement.RegionTopology;
import org.australis.core.selection.Selection;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.QueryPlan;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * What one scan reads at one membership version. Stable output depends on every field but the last three.
 *
 * @param streams those that the catalog lists for the scan
 * @param streamPredicate the scan's own condition on streams, if it has one
 * @param matcher whether that condition accepts rows of a stream
 * @param isFinal whether the scan has ended with its streams, and ignores later streams and fences
 * @param selection without a restriction of streams, which the reader applies itself
 * @param isUrgent see {@link InputDemand}
 * @param needsPromptChanges whether input must not wait for a member's next regular send
 */
record ScanScope(
        long queryId,
        TableEntry table,
        List<TableEntry.Stream> streams,
        @Nullable Expression streamPredicate,
        Predicate<TableEntry.Stream> matcher,
        boolean isFinal,
        Selection selection,

        long deadlineNanos,
        boolean isUrgent,
        boolean needsPromptChanges) {
    private static final int MIN_DEADLINE_TICK_COUNT = 5;

    static ScanScope describeScan(Endpoint endpoint, DeployedQuery query, int scan) {
        QueryEntry entry = query.getEntry();
        TableEntry table = query.getTable(scan);
        List<TableEntry.Stream> streams = query.getStreams().scans().get(scan).streams();
        long deadlineNanos = entry.stages()
                .get(query.findConsumerStage(new QueryPlan.StageInput(true, scan)))
                .deadlineNanos();
        boolean isUrgent = !query.allowsFailover();
        return new ScanScope(
                entry.id(),
                table,
                streams,
                query.getScan(scan).streamPredicate(),
                stream -> query.matchesStream(scan, stream),
                entry.scans().get(scan).lastMembershipVersion() < table.membershipVersion(),
                query.getSelection(scan).withStreams(null),
                deadlineNanos,
                isUrgent,
                isUrgent && deadlineNanos < computeMinRegularDeadlineNanos(endpoint, query, streams));
    }

    /** Returns the smallest deadline that has time for a member's regular sends, and for the path from the farthest stream. */
    private static long computeMinRegularDeadlineNanos(
            Endpoint endpoint, DeployedQuery query, List<TableEntry.Stream> streams) {
        RegionTopology topology = new RegionTopology(endpoint.config(), query.getCatalog());
        return MIN_DEADLINE_TICK_COUNT * endpoint.timeouts().heartbeatIntervalNanos()
                + streams.stream()
                        .map(TableEntry.Stream::region)
                        .distinct()
                        .mapToLong(region -> 2 * topology.getRoundTripNanos(endpoint.region(), region))
                        .max()
                        .orElse(0);
    }

    /** Returns whether the scan reads {@code stream} only from a later membership version on. */
    boolean isUnreadStream(TableEntry.Stream stream) {
        return !isFinal && stream.membershipVersion() > table.membershipVersion() && matcher.test(stream);
    }

    /**
     * Returns the time beyond which the frontiers of {@code session} allow no stable output: its first fence of a later version, or
     * the start of its first matching stream of one. Earlier releases created streams without a fence at their start.
     */
    long findStableLimit(InputSession session) {
        return isFinal
                ? Timestamps.END
                : session.getMapping().getMemberStreams().stream()
                        .filter(this::isUnreadStream)
                        .mapToLong(TableEntry.Stream::start)
                        .reduce(session.findFenceTime(table.membershipVersion()), Math::min);
    }
}
