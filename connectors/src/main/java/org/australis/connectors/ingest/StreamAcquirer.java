package org.australis.connectors.ingest;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.connectors.input.Rejection;
import org.australis.connectors.input.RowChunk;
import org.australis.connectors.input.StreamAssigner;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.schema.ClockSkew;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.AdminMethods.StreamDescription;
import org.australis.protocol.admin.ClusterStatus.StreamStatus;
import org.jspecify.annotations.Nullable;

/**
 * Adds streams to a run: it locks them, recovers what ended runs have left of them, and asks the cluster for their status. It waits
 * as long as that takes, while the input stays in its file, capture or topic.
 */
final class StreamAcquirer implements ChunkFilter {
    /** Parses the captures of ended runs that may have rows of {@code streams}, or of any stream if that is empty. */
    interface CaptureRecovery {
        void recoverCaptures(List<StreamDescription> streams) throws InterruptedException;
    }

    private final IngestContext context;
    private final IngestTarget target;
    private final IngestOptions options;
    private final ClockSkew skew;
    private final SpoolRecovery recovery;
    private final ForeignStreams foreignStreams;
    private final SegmentCutter cutter;
    private final HeldRows heldRows;
    private final Continuity continuity;

    /** Null if this run itself parses such a capture. */
    private final @Nullable CaptureRecovery captureRecovery;

    private final List<String> acquiredStreams = new ArrayList<>();

    /** The inputs that this one continues: those that have extended its first used streams. It has null for an unknown one. */
    private final Set<@Nullable String> predecessorIds = new HashSet<>();

    private boolean hasAcquiredInputStreams;

    /** Once these are spent, a stale status costs only a resend of committed rows. */
    private int remainingRefreshCount = 10;

    /** The time of this run's first row in input order, or END. The repeated rows of its earlier runs precede it. */
    private long firstRowTime = Timestamps.END;

    StreamAcquirer(
            IngestContext context,
            IngestOptions options,
            SpoolRecovery recovery,
            SegmentCutter cutter,
            HeldRows heldRows,
            Continuity continuity,
            @Nullable CaptureRecovery captureRecovery) {
        this.context = context;
        this.options = options;
        this.recovery = recovery;
        this.cutter = cutter;
        this.heldRows = heldRows;
        this.continuity = continuity;
        this.captureRecovery = captureRecovery;
        target = context.target();
        skew = ClockSkew.fromTable(target.getTable());
        foreignStreams = new ForeignStreams(context.locks(), recovery.boundaryFile, context.messages());
    }

    /** Returns the names of the run's streams, in the order of their acquisition. */
    List<String> getStreams() {
        return acquiredStreams;
    }

    /** Adds the streams that live input covers from its start: {@code selectedStreams}, and those of its earlier runs. */
    void acquireInitialStreams(List<StreamDescription> selectedStreams) throws InterruptedException {
        if (captureRecovery != null) {
            context.queue().waitForSelections(context.messages());
            acquireStreams(selectedStreams, Timestamps.END);
        }
        addLockableStreams(Stream.concat(selectedStreams.stream(), takeInputStreams()));
    }

    /** Adds the streams of the input's earlier runs, as soon as it has an id. */
    void acquireInputStreams() throws InterruptedException {
        if (!hasAcquiredInputStreams) {
            addLockableStreams(takeInputStreams());
        }
    }

    /** Adds {@code streams} for input that ends at {@code end}. One whose owner has reached {@code end} needs no lock, since it is not extended. */
    void acquireStreams(Collection<StreamDescription> streams, long end) throws InterruptedException {
        context.queue().limitToStreams(streams);
        for (String stream :
                streams.stream().map(StreamDescription::name).sorted().toList()) {
            boolean _ = foreignStreams.tryLockBefore(stream, Timestamps.subtract(end, 1), false);
        }
        addStreams(List.copyOf(streams));
    }

    /** Adds the streams of the latest ended run, for input that has ended without naming one. */
    void acquireLatestStreams() throws InterruptedException {
        if (captureRecovery != null && acquiredStreams.isEmpty()) {
            captureRecovery.recoverCaptures(List.of());
            addStreams(recovery.lockLatestStreams().stream()
                    .map(target::getStreamByName)
                    .toList());
        }
    }

    /** Rejects the rows and markers beyond {@code max_clock_skew}, since the cluster would refuse their whole segment. */
    @Override
    public RowChunk filterChunk(RowChunk chunk) {
        long clockTime = readClock();
        long maxTime = skew.computeLimit(clockTime) - (chunk.getMarker().isPresent() ? 0 : 1);
        return chunk.rejectRows(
                getColumnName(target.getTable().timeColumn()),
                row -> chunk.getTime(row) > maxTime ? skew.describeExcess(chunk.getTime(row), clockTime) : null);
    }

    @Override
    public long readClock() {
        return target.readLatestClock();
    }

    @Override
    public long computeTimeLimit(long clockTime) {
        return skew.computeLimit(clockTime);
    }

    @Override
    public @Nullable Rejection findStreamConflict(RowChunk chunk, int row) {
        TableDefinition table = target.getTable();
        long time = chunk.getTime(row);
        firstRowTime = firstRowTime == Timestamps.END ? time : firstRowTime;
        StreamCursor cursor = cutter.findCursor(chunk.getRows(), row);
        if (cursor == null && (cursor = tryAcquireStream(chunk.getRows(), row)) == null) {
            String stream = getStream(chunk.getRows(), row).name();
            return chunk.createRejection(
                    row, getColumnName(table.streamColumn()), ForeignStreams.describeOwner(stream));
        }
        ResumePoint point = cursor.resumePoint;
        if (!continuity.isLate(point, time, firstRowTime) || cutter.isAbandoned(cursor, time)) {
            cursor.recordRow(time);
            return null;
        }
        String cause = DisorderFilter.describeBoundaryViolation(time, point.boundary(), "an earlier run");
        return chunk.createRejection(row, getColumnName(table.timeColumn()), cause);
    }

    @Override
    public boolean mayBeLate(RowChunk chunk, int row) {
        StreamCursor cursor = Objects.requireNonNull(cutter.findCursor(chunk.getRows(), row));
        return continuity.mayBeLate(cursor.resumePoint, chunk.getTime(row));
    }

    /** Returns null if another run keeps the stream of a row. The streams of the later rows share the request for the status. */
    private @Nullable StreamCursor tryAcquireStream(Batch rows, int row) {
        List<StreamDescription> streams = IntStream.range(row, rows.rowCount())
                .filter(index -> cutter.findCursor(rows, index) == null)
                .mapToObj(index -> getStream(rows, index))
                .distinct()
                .toList();
        try {
            // A pipe that has ended reserves the streams of its later rows too, for as long as it need not wait.
            if (options.mode() != IngestOptions.Mode.PIPE) {
                limitReservation(streams);
            }
            addLockableStreams(streams.stream());
            if (!context.locks().isLocked(streams.getFirst().name())) {
                limitReservation(streams);
            }
            // A run without any stream may be the owner's successor, so it waits without a timeout.
            boolean hasTimeout = !acquiredStreams.isEmpty() || captureRecovery == null;
            if (foreignStreams.tryLockBefore(streams.getFirst().name(), rows.times()[row], hasTimeout)) {
                addLockableStreams(streams.stream());
            }
            return cutter.findCursor(rows, row);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new AustralisException(
                    AustralisException.Code.UNAVAILABLE, "interrupted while resuming a stream", exception);
        }
    }

    private void limitReservation(List<StreamDescription> streams) {
        if (captureRecovery != null) {
            context.queue().limitToStreams(streams);
        }
    }

    private void refreshStatuses(List<StreamDescription> streams) throws InterruptedException {
        target.refreshStatuses(streams, cutOffStream -> {
            limitReservation(streams);
            return findSubstituteStatus(cutOffStream);
        });
    }

    private Stream<StreamDescription> takeInputStreams() {
        String inputId = continuity.getInputId();
        hasAcquiredInputStreams = inputId != null;
        if (inputId == null) {
            return Stream.empty();
        }
        return recovery.listInputStreams(inputId).stream().map(target::getStreamByName);
    }

    private void addLockableStreams(Stream<StreamDescription> streams) throws InterruptedException {
        Set<String> knownStreams = new HashSet<>(acquiredStreams);
        addStreams(streams.filter(stream ->
                        knownStreams.add(stream.name()) && context.locks().tryLock(stream.name()))
                .toList());
    }

    private void addStreams(List<StreamDescription> streams) throws InterruptedException {
        if (streams.isEmpty()) {
            return;
        }
        List<StreamDescription> lockedStreams = streams.stream()
                .filter(stream -> context.locks().isLocked(stream.name()))
                .toList();
        List<String> lockedNames =
                lockedStreams.stream().map(StreamDescription::name).toList();
        if (captureRecovery != null) {
            recoverCaptures(captureRecovery, lockedStreams);
        }
        recovery.openSpools(lockedNames);
        refreshStatuses(streams);
        while (lockedNames.stream().anyMatch(recovery::hasStaleStatus) && remainingRefreshCount-- > 0) {
            Thread.sleep(IngestTarget.RETRY_DELAY);
            refreshStatuses(streams);
        }
        List<ResumePoint> points = streams.stream()
                .map(stream -> recovery.resumeStream(stream, continuity))
                .toList();
        if (predecessorIds.isEmpty()) {
            findPredecessors(points);
        }
        for (int index = 0; index < streams.size(); index++) {
            StreamDescription stream = streams.get(index);
            ResumePoint point = points.get(index);
            StreamCursor cursor = cutter.addStream(stream, point);
            if (isTakenOver(stream, point) || mayLackSkippedRows(stream, point)) {
                cursor.beginTakeover();
            }
            long repeatedTime = recovery.takeHeldRows(
                    stream.name(),
                    point,
                    continuity.getInputId(),
                    heldRows,
                    options.continuity().overlap());
            firstRowTime = Math.min(firstRowTime, repeatedTime);
            if (repeatedTime != Timestamps.END && repeatedTime >= point.recoveredFrom()) {
                cursor.recordRow(repeatedTime);
            }
            acquiredStreams.add(stream.name());
        }
    }

    /** The runs that parse the captures must leave this one's streams and spools alone, and keep no lock. */
    private void recoverCaptures(CaptureRecovery captures, List<StreamDescription> joiningStreams)
            throws InterruptedException {
        Set<String> usedNames = new HashSet<>(acquiredStreams);
        usedNames.addAll(recovery.listOpenStreams());
        List<StreamDescription> streams = joiningStreams.stream()
                .filter(stream -> !usedNames.contains(stream.name()))
                .toList();
        if (streams.isEmpty()) {
            return;
        }
        Set<String> lockedNames = new HashSet<>(acquiredStreams);
        joiningStreams.forEach(stream -> lockedNames.add(stream.name()));
        context.locks().withholdNames(usedNames);
        try {
            captures.recoverCaptures(streams);
        } finally {
            context.locks().withholdNames(Set.of());
        }
        context.locks().retainLocks(lockedNames);
    }

    /**
     * Input that continues where this machine has stopped needs no answer from the cluster, which still refuses whatever contradicts it.
     * A topic has no spool, so it sends everything after its committed offsets again.
     */
    private @Nullable StreamStatus findSubstituteStatus(StreamDescription stream) {
        boolean isTopic = options.mode() == IngestOptions.Mode.TOPIC;
        boolean continuesSpool = options.writesSpool()
                && (captureRecovery == null || !options.mode().mayEnd());
        return isTopic || continuesSpool ? recovery.findStoredStatus(stream, !isTopic) : null;
    }

    /** An input continues only itself if it has extended a stream, or has run beside those that have extended its first used streams. */
    private void findPredecessors(List<ResumePoint> points) {
        List<ResumePoint> usedPoints =
                points.stream().filter(point -> !point.isUnused()).toList();
        if (usedPoints.isEmpty()) {
            return;
        }
        boolean continuesItself = usedPoints.stream()
                .anyMatch(point -> continuity.hasExtendedStream(point)
                        || continuity.wasReadAt(
                                point.boundary(), options.boundaries().maxLagNanos() != null)
                        || (!acquiredStreams.isEmpty() && continuity.getEarliestRowTime() < point.boundary()));
        predecessorIds.add(Objects.requireNonNullElse(continuity.getInputId(), ""));
        if (!continuesItself) {
            usedPoints.forEach(point -> predecessorIds.add(point.history().inputId()));
        }
    }

    /** Where an input begins says nothing of a stream that only a later row names, unless both have had the same predecessor. */
    private boolean isTakenOver(StreamDescription stream, ResumePoint point) {
        return options.streams().isEmpty()
                && !options.mode().isFinite()
                && !point.isUnused()
                && !predecessorIds.contains(point.history().inputId())
                && !recovery.hasContinuedStream(continuity.getInputId(), stream.name(), point.boundary());
    }

    private boolean mayLackSkippedRows(StreamDescription stream, ResumePoint point) {
        return point.isUnused()
                && !options.mode().isFinite()
                && context.unconfirmedStreams()
                        .hasValue(StreamAssigner.convertStreamName(target.getTable(), stream.name()));
    }

    private StreamDescription getStream(Batch rows, int row) {
        return target.getStream(cutter.readStreamValue(rows, row));
    }

    private @Nullable String getColumnName(int column) {
        return column < 0 ? null : target.getTable().schema().getField(column).name();
    }
}
