package org.australis.ingest.admission;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.australis.catalog.Catalog;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.QueryPlan;
import org.australis.ingest.replication.Member;
import org.australis.ingest.state.PartitionState;
import org.australis.ingest.state.StreamSpan;
import org.australis.ingest.store.DiskSpace;
import org.australis.ingest.streams.PartitionCaller;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which rows a partition logs while the disk of a member is short of space. Trimming waits for the slowest stream of a table and
 * of the tables that are joined with it. So the last space is kept for that stream, and the log is kept in time order until the refused
 * input is in it: chunks are trimmed oldest first, and a live segment among the backlog would keep all of them.
 */
public final class SpaceGuard {
    private static final Logger LOG = LoggerFactory.getLogger(SpaceGuard.class);

    /** How far a stream may be ahead of the slowest one while the reserve is unused. It shrinks with the reserve. */
    private static final long MAX_LEAD_NANOS = 60 * Timestamps.SECOND;

    /** The log stays in order for this many session timeouts after refused input last had to wait for space, or was logged. */
    private static final int ORDER_TIMEOUT_COUNT = 10;

    private final Endpoint endpoint;
    private final Catalog catalog;
    private final Member member;
    private final PartitionCaller caller;

    /** The end of the refused input, by the first stream of its segments. */
    private final Map<Integer, Long> refusedEndsByStream = new HashMap<>();

    private long orderExpiryNanos = Long.MIN_VALUE;
    private long firstRefusalNanos;

    /** The slowest frontier in the other partitions, {@code Timestamps.BEGINNING} if one has not answered, and END before the first answer. */
    private long otherFrontier = Timestamps.END;

    private long nextFetchNanos = Long.MIN_VALUE;

    public SpaceGuard(Endpoint endpoint, Catalog catalog, Member member) {
        this.endpoint = endpoint;
        this.catalog = catalog;
        this.member = member;
        caller = new PartitionCaller(endpoint, catalog);
    }

    /** Call it once per heartbeat interval. */
    public void poll() {
        long now = endpoint.monotonicNanos();
        if (now > orderExpiryNanos) {
            refusedEndsByStream.clear();
        }
        if (member.getPrimary() == null
                || DiskSpace.fromUsableBytes(member.getUsableBytes(member.findFullestMember())) == DiskSpace.AMPLE) {
            otherFrontier = Timestamps.END;
        } else if (now >= nextFetchNanos) {
            nextFetchNanos = Long.MAX_VALUE;
            Futures.addCallbacks(
                    fetchOtherFrontier(), this::recordOtherFrontier, _ -> recordOtherFrontier(Timestamps.BEGINNING));
        }
    }

    /** Returns null if the primary may log {@code gap}, which has rows, and otherwise an UNAVAILABLE error. */
    @Nullable
    AustralisException checkGap(StreamSpan gap) {
        String fullestMember = member.findFullestMember();
        long usableBytes = member.getUsableBytes(fullestMember);
        DiskSpace space = DiskSpace.fromUsableBytes(usableBytes);
        if (space == DiskSpace.AMPLE && refusedEndsByStream.isEmpty()) {
            return null;
        }
        PartitionState logged = member.getStore().getLogged();
        long leadNanos = (long) (MAX_LEAD_NANOS * DiskSpace.computeReserveFraction(usableBytes));
        String cause = "";
        if (space == DiskSpace.FULL) {
            cause = "the disk of ingest member " + fullestMember + " is full";
        } else if (space == DiskSpace.LOW
                && gap.from() > Timestamps.add(Math.min(otherFrontier, findSlowestFrontier(logged)), leadNanos)) {
            cause = "the disk of ingest member " + fullestMember
                    + " is nearly full, and its rest is kept for the slowest stream";
        } else if (logged.selectStreams(gap.streams(), coverage -> coverage.getFrontier() == gap.from())
                .isEmpty()) {
            cause = "the ingest members are short of disk space, so they store each stream in time order";
        }

        long now = endpoint.monotonicNanos();
        int stream = gap.streams().nextSetBit(0);
        if (cause.isEmpty()
                ? gap.to() <= refusedEndsByStream.getOrDefault(stream, Timestamps.BEGINNING)
                : space != DiskSpace.AMPLE) {
            orderExpiryNanos = now + ORDER_TIMEOUT_COUNT * endpoint.timeouts().sessionTimeoutNanos();
        }
        if (cause.isEmpty()) {
            return null;
        }
        if (refusedEndsByStream.isEmpty()) {
            LOG.warn("Refusing input of {}: {}", member.getEntry().id(), cause);
            firstRefusalNanos = now;
        }
        refusedEndsByStream.merge(stream, gap.to(), Math::max);
        member.recordSpaceDemand();
        return new SpaceShortageException(
                cause, now - firstRefusalNanos >= endpoint.timeouts().sessionTimeoutNanos());
    }

    /** The refusal of {@link #checkGap}. */
    static final class SpaceShortageException extends AustralisException {
        private static final long serialVersionUID = 1;

        /** False while the replacement of a member may still end the shortage at once. */
        final boolean isLasting;

        SpaceShortageException(String cause, boolean isLasting) {
            super(
                    Code.UNAVAILABLE,
                    "the segment was not stored, because " + cause + "; keep it, and send the oldest one again first");
            this.isLasting = isLasting;
        }
    }

    private static long findSlowestFrontier(PartitionState state) {
        long frontier = Timestamps.END;
        for (int index = 0; index < state.getStreams().size(); index = state.findEqualStreamsEnd(index)) {
            frontier = Math.min(frontier, state.getStream(index).getCoverage().getFrontier());
        }
        return frontier;
    }

    private CompletableFuture<Long> fetchOtherFrontier() {
        CatalogSnapshot snapshot = catalog.getSnapshot();
        PartitionId id = member.getEntry().id();
        Set<String> tables = new TreeSet<>(Set.of(id.table()));
        for (QueryEntry query : snapshot.list(QueryEntry.KIND)) {
            List<String> queryTables =
                    query.plan().scans().stream().map(QueryPlan.Scan::table).toList();
            if (query.holdsInput() && queryTables.contains(id.table())) {
                tables.addAll(queryTables);
            }
        }
        return Futures.collectAll(tables.stream()
                        .map(table -> caller.fetchSlowestFrontier(
                                snapshot,
                                table,
                                snapshot.get(TableEntry.KIND, table).streams().stream()
                                        .filter(stream -> !id.equals(new PartitionId(table, stream.region())))
                                        .toList(),
                                endpoint.timeouts().sessionTimeoutNanos()))
                        .toList())
                .thenApply(frontiers -> frontiers.stream().reduce(Timestamps.END, Math::min));
    }

    private void recordOtherFrontier(long frontier) {
        otherFrontier = frontier;
        nextFetchNanos = endpoint.monotonicNanos() + 2 * endpoint.timeouts().retryIntervalNanos();
    }
}
