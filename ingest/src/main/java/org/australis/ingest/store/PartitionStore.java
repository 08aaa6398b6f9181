package org.australis.ingest.store;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchRanges;
import org.australis.core.io.Environment;
import org.australis.core.schema.TableDefinition;
import org.australis.core.storage.SnapshotFile;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.ingest.PartitionView;
import org.australis.ingest.log.EncodedEntry;
import org.australis.ingest.log.EntryLog;
import org.australis.ingest.log.EntryRange;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.log.RecordBlock;
import org.australis.ingest.log.UnrepairedFiles;
import org.australis.ingest.state.PartitionState;
import org.australis.ingest.state.StreamProgress;
import org.australis.ingest.state.StreamSpan;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One member's copy of a partition. It keeps two states, one at the commit index and one at the end of the log, so the
 * uncommitted entries between them take no memory. A checkpoint of the committed state bounds the replay at a restart.
 */
public final class PartitionStore {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionStore.class);

    /** A truncation of more entries than this discards their rows instead of copying them to the offers. */
    private static final int MAX_SALVAGED_ENTRY_COUNT = 256;

    /** The files of offers are smaller than those of the log, so that they fit the rest of a full disk. */
    private static final long MAX_OFFER_CHUNK_BYTES = 4 << 20;

    private final CheckpointFiles checkpoints;
    private final EntryLog log;
    private final RowLog rows;
    private final TrimmedDigests trimmedDigests;
    private final OfferBuffer bufferedOffers;
    private final OfferLog offers;
    private final OfferExpiry offerExpiry;
    private final MemberView view;
    private final UnrepairedFiles unrepairedFiles;
    private TableDefinition table;
    private PartitionState committed;
    private PartitionState logged;
    private @Nullable StreamColumns columns;
    private boolean hasRoomForOffers = true;
    private int pendingFlushCount;
    private @Nullable CompletableFuture<Void> trimPrefetch;
    private long prefetchedEndIndex;

    /** Opens or creates the copy in {@code directory}. Call {@link #flush} and wait for it before appending. */
    public PartitionStore(Environment environment, String directory, TableDefinition table, long maxChunkBytes) {
        this(environment, directory, table, maxChunkBytes, false);
    }

    /** If {@code isTableOfFirstRelease}, a later release may have copied entries of the first one into this log. */
    public PartitionStore(
            Environment environment,
            String directory,
            TableDefinition table,
            long maxChunkBytes,
            boolean isTableOfFirstRelease) {
        this.table = table;
        checkpoints = new CheckpointFiles(
                environment, directory, EntryLog.findIntactEnd(environment.storage(), directory + "/log", directory));
        committed = checkpoints.getRecoveredState();
        log = new EntryLog(
                environment,
                directory + "/log",
                maxChunkBytes,
                committed.getOutline(),
                committed.getRowsEnd(),
                committed::containsSegment,
                directory);
        rows = new RowLog(environment, log);
        trimmedDigests = new TrimmedDigests(environment.storage(), directory + "/digests", log);
        try {
            if (checkpoints.needsMigration()) {
                PauseMigration.markAbandonedSpans(log, committed, isTableOfFirstRelease);
            }
            logged = replayUncommittedEntries();
            offers = new OfferLog(environment, directory + "/offers", Math.min(maxChunkBytes, MAX_OFFER_CHUNK_BYTES));
        } catch (AustralisException | UncheckedIOException exception) {
            rows.close();
            throw exception;
        }
        offerExpiry = new OfferExpiry(offers);
        bufferedOffers = new OfferBuffer(
                offers, environment.heap(), environment.capacities().creditBytes());
        unrepairedFiles = new UnrepairedFiles(environment.storage(), directory);
        view = new MemberView(this, environment);
        view.rebuild();
    }

    /** Returns the value of a snapshot file, or null if it is absent or damaged. Damage is passed to {@code damageHandler}. */
    public static byte @Nullable [] readSnapshot(SnapshotFile file, Consumer<AustralisException> damageHandler) {
        try {
            return file.read();
        } catch (AustralisException exception) {
            if (exception.code() != AustralisException.Code.CORRUPT) {
                throw exception;
            }
            damageHandler.accept(exception);
            return null;
        }
    }

    public PartitionState getCommitted() {
        return committed;
    }

    /** Returns the state at the end of the log. */
    public PartitionState getLogged() {
        return logged;
    }

    public EntryLog getLog() {
        return log;
    }

    public UnrepairedFiles getUnrepairedFiles() {
        return unrepairedFiles;
    }

    public MemberView getView() {
        return view;
    }

    /** Adopts the columns that ALTER TABLE has added. */
    public void applyTable(TableDefinition definition) {
        if (definition.schema().size() > table.schema().size()) {
            table = definition;
            columns = null;
        }
    }

    /** Returns the columns for the logged streams. */
    public StreamColumns getColumns() {
        if (columns == null) {
            columns = new StreamColumns(
                    table,
                    logged.getStreams().stream()
                            .map(StreamProgress::getDefinition)
                            .toList());
        }
        return columns;
    }

    /**
     * Appends an entry and makes it readable.
     *
     * @param decodedRows the entry's rows if the caller has decoded them
     */
    public void append(EncodedEntry encoded, @Nullable Batch decodedRows, long originNanos) {
        // Backlog must not evict live rows from the cache.
        Batch liveRows = originNanos == PartitionView.NO_ORIGIN ? null : decodedRows;
        rows.append(encoded, liveRows != null ? liveRows : bufferedOffers.findRows(encoded));
        applyLoggedEntry(encoded.entry(), originNanos, encoded.bytes().length);
    }

    /** Appends the entries of another member's log as backlog. If it throws, it has appended a prefix of them. */
    public void appendBlock(RecordBlock block) {
        for (RecordBlock.Entry entry : block.getEntries()) {
            log.appendRecord(block, entry);
            applyLoggedEntry(entry.entry(), PartitionView.NO_ORIGIN, 0);
        }
    }

    private void applyLoggedEntry(LogEntry entry, long originNanos, int byteCount) {
        logged.apply(entry);
        if (entry instanceof LogEntry.StreamCreation) {
            columns = null;
            view.addLoggedStreams();
        } else if (entry instanceof LogEntry.Segment segment) {
            if (view.overlapsReceivedInput(segment) && mayContradictOffers(segment)) {
                discardOffers();
            } else if (offerExpiry.mayOverlapExpiredOffer(segment)) {
                offerExpiry.forgetExpiredOffers();
                view.discardObservers();
            }
            view.addSegment(segment, originNanos, byteCount);
        }
    }

    /** Makes those parts of a segment readable that are not yet, without logging them. */
    public void offer(EncodedEntry encoded, long originNanos) {
        offer(encoded, null, originNanos);
    }

    /** Like the other overload. {@code decodedRows} are the rows of the segment if the caller has decoded them. */
    public void offer(EncodedEntry encoded, @Nullable Batch decodedRows, long originNanos) {
        if (!hasRoomForOffers
                || !(encoded.entry() instanceof LogEntry.Segment segment)
                || segment.streams().length() > committed.getStreams().size()) {
            return;
        }
        for (StreamSpan part : view.findUnreceivedParts(segment)) {
            SegmentRows piece = new SegmentRows(
                            segment,
                            decodedRows != null ? BatchRanges.wrapBatch(decodedRows) : encoded.decodeRows(),
                            encoded)
                    .cut(part, getColumns());
            bufferedOffers.add(piece);
            view.addSegment(piece.segment(), originNanos, piece.encoded().bytes().length);
        }
    }

    /** Limits the offers to what a disk with {@code usableBytes} can hold. Call it periodically. */
    public void limitOffers(long usableBytes, long nowNanos) {
        hasRoomForOffers = DiskSpace.hasRoomForOffers(usableBytes);
        if (!hasRoomForOffers && !offers.isEmpty()) {
            discardOffers();
        } else if (DiskSpace.fromUsableBytes(usableBytes) != DiskSpace.AMPLE && offerExpiry.tryExpireOffers(nowNanos)) {
            view.resetOffers(Stream.concat(offers.listSegments().stream(), bufferedOffers.listSegments().stream())
                    .toList());
        }
    }

    /** Advances the commit index. The log must equal the committed log up to {@code index}. */
    public void commit(long index) {
        if (index <= committed.getLastIndex()) {
            return;
        }
        int streamCount = committed.getStreams().size();
        int fenceCount = committed.getFences().size();
        while (committed.getLastIndex() < index) {
            committed.apply(log.getEntry(committed.getLastIndex() + 1));
        }
        if (committed.getStreams().size() != streamCount
                || committed.getFences().size() != fenceCount) {
            view.notifyMembershipChange();
            // A member that restarts in a cut-off region can serve only the streams that it knows to be committed.
            writeCheckpoint(() -> {});
        } else {
            view.notifyCommit();
        }
        if (!offers.isEmpty()) {
            offers.releaseCommitted(committed);
        }
    }

    /**
     * Removes the uncommitted entries after {@code index}. A few segments stay readable as offers, so that a change of
     * primary does not interrupt tentative output. Call {@link #flush} and wait for it before appending.
     */
    public void truncateAfter(long index) {
        if (index < committed.getLastIndex()) {
            throw new IllegalArgumentException("index " + index + " is below commit index " + committed.getLastIndex());
        }
        if (index >= log.getLastIndex()) {
            return;
        }
        boolean salvageable = log.getLastIndex() - index <= MAX_SALVAGED_ENTRY_COUNT
                && logged.getStreams().size() == committed.getStreams().size();
        try {
            for (long removed = index + 1; salvageable && removed <= log.getLastIndex(); removed++) {
                if (log.getEntry(removed) instanceof LogEntry.Segment) {
                    offers.addAbsentParts(SegmentRows.decode(log.readEntry(removed)), getColumns());
                }
            }
        } catch (UncheckedIOException exception) {
            salvageable = false;
        }
        log.truncateAfter(index);
        rows.evictAfter(index);
        logged = replayUncommittedEntries();
        columns = null;
        if (!salvageable) {
            discardOffers();
        }
    }

    /**
     * Continues from a committed state that is ahead of the log, which must be a prefix of the committed log. The entries
     * between them are copied later. Call {@link #flush} and wait for it before appending.
     */
    public void installState(byte[] encodedState) {
        PartitionState state = PartitionState.decode(encodedState);
        log.skipTo(state.getOutline(), state.getRowsEnd());
        committed = state;
        logged = replayUncommittedEntries();
        columns = null;
        discardOffers();
    }

    /** Calls back when the log and a checkpoint are durable. */
    public void flush(Runnable callback) {
        pendingFlushCount++;
        log.sync(() -> {
            pendingFlushCount--;
            writeCheckpoint(callback);
        });
    }

    /** Writes a checkpoint if there is progress, and deletes the oldest rows before {@code time} that one covers. */
    public void checkpointAndTrim(long time) {
        long trimmableIndex = Math.min(checkpoints.getTrimmableIndex(), trimmedDigests.getStorableIndex());
        if (trimPrefetch == null) {
            prefetchedEndIndex = log.findTrimEndIndex(trimmableIndex, time);
            trimPrefetch = log.prefetchIndexesBefore(prefetchedEndIndex);
        }
        // The digests come from the indexes of the chunks, so a chunk stays until its index has been read.
        if (trimPrefetch.isDone()) {
            trimPrefetch = null;
            long maxIndex = Math.min(trimmableIndex, prefetchedEndIndex - 1);
            trimmedDigests.storeDigests(log.findTrimEndIndex(maxIndex, time));
            log.trim(maxIndex, time);
        }
        if (committed.getLastIndex() > checkpoints.getIndex()) {
            writeCheckpoint(() -> {});
        }
        updateFallbackCheckpoint();
    }

    /** Drops committed entries in which a read has found damage. The caller must copy them from another holder. */
    public void removeDamagedEntries() {
        log.removeDamagedEntries(checkpoints.getTrimmableIndex());
    }

    /**
     * Returns whether a read has found damage that only opening the copy again removes. It is false during a flush, whose
     * truncation would otherwise complete after that.
     */
    public boolean hasDamagedTail() {
        return pendingFlushCount == 0
                && (log.hasDamagedTail(checkpoints.getRecoveryIndex())
                        || offers.getLog().hasDamagedTail(0));
    }

    /** Returns whether the log has the same rows in {@code part} as {@code segment} has. It must hold all rows of {@code part}. */
    public boolean hasEqualRows(StreamSpan part, SegmentRows segment) {
        return rows.hasEqualRows(0, part, segment.segment(), segment::rows, getColumns());
    }

    /** Like {@link #hasEqualRows} for a part before the retained rows. The result is empty if the digests cannot tell. */
    public Optional<Boolean> compareTrimmedRows(StreamSpan part, SegmentRows segment) {
        return rows.compareTrimmedRows(trimmedDigests, part, segment, getColumns());
    }

    /** Closes the files. No further callback runs. */
    public void close() {
        view.discardObservers();
        checkpoints.close();
        trimmedDigests.close();
        bufferedOffers.clear();
        rows.close();
        offers.close();
    }

    void readRows(StreamSpan span, SpanCollector collector) {
        // With one source per stream, a pass over all segments for each of them would take quadratic time.
        log.visitSegments(
                0,
                span.from(),
                span.to(),
                span.streams().cardinality() == 1 ? span.streams() : null,
                (index, segment) -> {
                    if (segment.streams().intersects(span.streams())) {
                        rows.collectRows(index, segment, collector);
                    }
                    return true;
                });
        readOffers(span, collector);
    }

    /** Collects the rows of {@code span} that the log lacks. */
    void readOffers(StreamSpan span, SpanCollector collector) {
        if (!offers.isEmpty()) {
            offers.readUnloggedRows(span, logged, getColumns(), collector::addSlice);
        }
        for (SegmentRows offer : bufferedOffers.findOffers(span.from(), span.to())) {
            if (offer.segment().streams().intersects(span.streams())) {
                collector.addSegmentLater(offer.segment(), offer.rows());
            }
        }
    }

    /** Returns the logged segments that may have rows in {@code span}, as ascending ranges of about {@code rangeBytes}. */
    List<EntryRange> findRanges(StreamSpan span, int rangeBytes) {
        SpanSet indexes = new SpanSet();
        log.visitSegments(0, span.from(), span.to(), (index, segment) -> {
            if (segment.streams().intersects(span.streams())) {
                indexes.add(index, index + 1);
            }
            return true;
        });
        List<EntryRange> ranges = new ArrayList<>();
        for (Span run : indexes.toList()) {
            for (long index = run.from();
                    index < run.to();
                    index = ranges.getLast().endIndex()) {
                ranges.add(log.findRange(index, run.to(), rangeBytes));
            }
        }
        return ranges;
    }

    long findStepEnd(long from, long limit, int maxRowCount) {
        long bound = log.findExactRowCountBound(
                from, Math.min(limit, offers.getLog().findRowCountBound(from, maxRowCount)), maxRowCount);
        List<LogEntry.Segment> segments = new ArrayList<>();
        log.visitSegments(0, from, bound, (_, segment) -> segments.add(segment));
        if (!offers.isEmpty()) {
            offers.getLog().visitSegments(offers.getFirstIndex(), from, bound, (_, segment) -> {
                if (!logged.getStream(segment.streams().nextSetBit(0))
                        .getCoverage()
                        .contains(segment.from(), segment.to())) {
                    segments.add(segment);
                }
                return true;
            });
        }
        bufferedOffers.findOffers(from, bound).forEach(offer -> segments.add(offer.segment()));
        return StepPlanner.findStepEnd(segments, from, bound, maxRowCount);
    }

    /** The entry is already logged, so a failed read must not leave the offers, and the scans that read them, in place. */
    private boolean mayContradictOffers(LogEntry.Segment segment) {
        try {
            bufferedOffers.releaseLogged(segment);
            return !offers.isEmpty()
                    && offers.contradicts(segment, () -> rows.readRows(log.getLastIndex()), getColumns());
        } catch (AustralisException | UncheckedIOException exception) {
            LOG.warn("Discarding the offers of {}, which cannot be read: {}", table.name(), exception.getMessage());
            return true;
        }
    }

    private void discardOffers() {
        bufferedOffers.clear();
        offers.clear();
        offerExpiry.forgetExpiredOffers();
        view.rebuild();
    }

    private PartitionState replayUncommittedEntries() {
        PartitionState state = PartitionState.decode(committed.encode());
        while (state.getLastIndex() < log.getLastIndex()) {
            state.apply(log.getEntry(state.getLastIndex() + 1));
        }
        return state;
    }

    private void writeCheckpoint(Runnable callback) {
        checkpoints.writeState(committed, callback);
        updateFallbackCheckpoint();
    }

    private void updateFallbackCheckpoint() {
        long nextIndex = Math.min(committed.getLastIndex() + 1, log.getLastIndex());
        checkpoints.updateFallback(committed, Math.max(log.getContiguousStart(), log.findChunkStart(nextIndex)));
    }
}
