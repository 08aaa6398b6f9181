package org.australis.client.lifecycle;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.DividedBatchCodec;
import org.australis.core.schema.AlertTiming;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.protocol.admin.AdminMethods.QueryDescription;
import org.australis.protocol.feed.MissingInput;
import org.jspecify.annotations.Nullable;

/**
 * The state machine that turns events into {@link AlertChange}s. It does no I/O and is not thread-safe.
 *
 * <p>An undo changes nothing: the rows of a span stay until an event replaces them, and only stable output withdraws an
 * alert. So the changes do not depend on how a replacement is divided into events, and a reconnection at
 * {@link #getStableFrontier} needs no call. The Python client implements the same rules, and both are tested against
 * {@code lifecycle-cases.json}. See journal/alert-lifecycle.md.
 */
public final class AlertLifecycle {
    static final int MAX_CLOSED_ID_COUNT = 2_000_000;
    static final int MAX_MATCHABLE_ALERT_COUNT = 200_000;
    static final int MAX_TENTATIVE_ROW_COUNT = 1_000_000;
    private static final int STORED_PART_ROW_COUNT = 1024;

    /** Precedes the id retention in a snapshot. An earlier snapshot begins with the key columns, which are never negative. */
    private static final List<Integer> ID_RETENTION_MARKER = List.of(-1);

    /** The id retention of an earlier snapshot. Its log was written with eviction by count, and must replay to the same changes. */
    private static final long EVICTION_BY_COUNT = -1;

    private final List<Integer> keyColumns;
    private final TentativeRows tentativeRows = new TentativeRows();

    /** The last row of each alert that is neither confirmed nor withdrawn, by id. */
    private final Map<Long, AlertRow> openAlerts = new HashMap<>();

    /** The values of {@link #openAlerts} whose id has no tentative row any more. */
    private final NavigableSet<AlertRow> withdrawalCandidates =
            new TreeSet<>(Comparator.comparingLong(AlertRow::getTime).thenComparingLong(AlertRow::id));

    private final ClosedIds closedIds = new ClosedIds();

    /** Null if the key has no tolerance. */
    private @Nullable AlertMatcher matcher;

    /** The number of columns of the rows, or 0 before the first one. */
    private int columnCount;

    private long stableFrontier;
    private long idRetentionNanos = Timestamps.END;

    /** Creates the state of a subscription to {@code query} that begins at {@code from}. */
    public AlertLifecycle(QueryDescription query, long from) {
        this(query.keyColumns(), from);
        idRetentionNanos = query.alertTiming().idRetentionNanos();
        matcher = query.keyTolerances().isEmpty() ? null : new AlertMatcher(query);
    }

    /** Like {@link #AlertLifecycle(QueryDescription, long)}, for a key without tolerances. */
    public AlertLifecycle(List<Integer> keyColumns, long from) {
        this.keyColumns = keyColumns;
        stableFrontier = from;
    }

    /** Reads what {@link #writeState} wrote, up to the end of {@code reader}. */
    public static AlertLifecycle readState(WireReader reader) {
        return readState(reader, UnaryOperator.identity());
    }

    /** Returns this lifecycle, or a copy whose rows have the columns of {@code schema}, to which a replacement of the query has appended some. */
    public AlertLifecycle conformTo(Schema schema) {
        if (columnCount == 0 || columnCount == schema.size()) {
            return this;
        }
        WireWriter state = new WireWriter();
        writeState(state);
        return readState(new WireReader(state.toByteArray()), rows -> rows.conformTo(schema));
    }

    private static AlertLifecycle readState(WireReader reader, UnaryOperator<Batch> converter) {
        List<Integer> keyColumns = reader.readList(WireReader::readInt);
        long idRetentionNanos = EVICTION_BY_COUNT;
        if (keyColumns.equals(ID_RETENTION_MARKER)) {
            idRetentionNanos = reader.readLong();
            keyColumns = reader.readList(WireReader::readInt);
        }
        AlertLifecycle lifecycle = new AlertLifecycle(keyColumns, reader.readLong());
        lifecycle.idRetentionNanos = idRetentionNanos;
        lifecycle.closedIds.readState(reader, lifecycle.stableFrontier);
        // A few bytes can expand to millions of rows, so the batches are decoded after the rest has proved valid.
        WireReader tentativeRows = lifecycle.skipRows(reader);
        WireReader openRows = lifecycle.skipRows(reader);
        lifecycle.matcher = reader.remaining() == 0 ? null : AlertMatcher.readState(reader);
        // The rows are in time order, so an alert ends with its latest one.
        for (AlertRow row : lifecycle.readRows(tentativeRows, converter)) {
            lifecycle.tentativeRows.addRow(row);
            if (!lifecycle.closedIds.isConfirmed(row.id())) {
                lifecycle.openAlerts.put(row.id(), row);
            }
        }
        for (AlertRow row : lifecycle.readRows(openRows, converter)) {
            lifecycle.openAlerts.put(row.id(), row);
            lifecycle.scheduleWithdrawalIfAbsent(row.id());
        }
        return lifecycle;
    }

    private List<AlertRow> readRows(WireReader reader, UnaryOperator<Batch> converter) {
        List<AlertRow> rows = new ArrayList<>();
        DividedBatchCodec.readParts(reader).forEach(part -> rows.addAll(identifyRows(converter.apply(part))));
        return rows;
    }

    private static void writeRows(WireWriter writer, Collection<AlertRow> rows) {
        DividedBatchCodec.writeBatches(
                writer,
                rows.stream()
                        .gather(Gatherers.windowFixed(STORED_PART_ROW_COUNT))
                        .map(AlertRow::buildBatch));
    }

    /** Moves past a batch, and returns a reader at its start. */
    private WireReader skipRows(WireReader reader) {
        WireReader start = reader.duplicate();
        long rowCount = 0;
        for (WireReader part : DividedBatchCodec.skipParts(reader)) {
            int partRowCount = part.readVarInt();
            int columnCount = partRowCount == 0 ? -1 : part.readVarInt();
            if (columnCount >= 0 && keyColumns.stream().anyMatch(column -> column < 0 || column >= columnCount)) {
                throw AustralisException.corrupt("the stored alerts lack one of the key columns " + keyColumns);
            }
            rowCount += partRowCount;
        }
        // The stored rows are distinct, so each takes at least one bit.

        if (rowCount > (long) Byte.SIZE * (start.remaining() - reader.remaining())) {
            throw AustralisException.corrupt("the " + rowCount + " rows of the stored alerts are not distinct");
        }
        return start;
    }

    private List<AlertRow> identifyRows(Batch batch) {
        columnCount = batch.isEmpty() ? columnCount : batch.columns().length;
        List<AlertRow> rows = AlertRow.listRows(batch, keyColumns);
        return matcher == null ? rows : matcher.assignIds(batch, rows);
    }

    /** Writes the whole state. The caller's format versions it. */
    public void writeState(WireWriter writer) {
        writer.writeList(ID_RETENTION_MARKER, WireWriter::writeInt);
        writer.writeLong(idRetentionNanos);
        writer.writeList(keyColumns, WireWriter::writeInt);
        writer.writeLong(stableFrontier);
        closedIds.writeState(writer, stableFrontier);
        writeRows(writer, tentativeRows.listRows());
        // The row of any other open alert is its latest tentative one. Earlier releases stored those here too.
        writeRows(writer, withdrawalCandidates);
        if (matcher != null) {
            matcher.writeState(writer);
        }
    }

    /** Returns the result time from which a subscription resumes. */
    public long getStableFrontier() {
        return stableFrontier;
    }

    /**
     * Sets how long a closed alert is remembered; see {@link AlertTiming}. Returns whether that is a change, after which a caller
     * that logs events must write a snapshot.
     */
    public boolean updateIdRetention(long nanos) {
        boolean isChange = idRetentionNanos != nanos;
        idRetentionNanos = nanos;
        return isChange;
    }

    /**
     * Applies the next event and returns the changes that it causes. Throws LIMIT_EXCEEDED, without applying it, if the state is full.
     *
     * @param withdrawalDelayNanos see {@link AlertTiming}
     */
    public List<AlertChange> applyEvent(QueryEvent event, long withdrawalDelayNanos) {
        return switch (event) {
            case QueryEvent.Stable stable -> applyStable(stable, withdrawalDelayNanos);
            case QueryEvent.Tentative tentative -> applyTentative(tentative);
            case QueryEvent.Undo _, QueryEvent.Status _ -> List.of();
        };
    }

    /** Applies the end of a dropped query's record. The frontier stays, so a resumed subscription reports the drop again. */
    public List<AlertChange> withdrawOpenAlerts() {
        for (long id : tentativeRows.removeSpan(Timestamps.BEGINNING, Timestamps.END)) {
            scheduleWithdrawalIfAbsent(id);
        }
        List<AlertChange> changes = new ArrayList<>();
        while (!withdrawalCandidates.isEmpty()) {
            changes.add(closeAlert(AlertChange.Type.WITHDRAWN, withdrawalCandidates.first(), computeExpiredFrontier()));
        }
        return changes;
    }

    private List<AlertChange> applyStable(QueryEvent.Stable event, long withdrawalDelayNanos) {
        long expiredFrontier = computeExpiredFrontier();
        if (idRetentionNanos != EVICTION_BY_COUNT) {
            expireAlerts(withdrawalDelayNanos);
            requireCapacity();
        }
        stableFrontier = event.to();
        List<AlertChange> changes = new ArrayList<>();
        for (AlertRow row : identifyRows(event.rows())) {
            if (!openAlerts.containsKey(row.id()) && !closedIds.containsId(row.id())) {
                changes.add(new AlertChange(AlertChange.Type.NEW, row, true, List.of()));
            }
            changes.add(closeAlert(AlertChange.Type.CONFIRMED, row, expiredFrontier));
        }
        for (long id : tentativeRows.removeSpan(Timestamps.BEGINNING, stableFrontier)) {
            scheduleWithdrawalIfAbsent(id);
        }
        while (!withdrawalCandidates.isEmpty()
                && (stableFrontier == Timestamps.END
                        || Timestamps.add(withdrawalCandidates.first().getTime(), withdrawalDelayNanos)
                                < stableFrontier)) {
            changes.add(closeAlert(AlertChange.Type.WITHDRAWN, withdrawalCandidates.first(), expiredFrontier));
        }
        expireAlerts(withdrawalDelayNanos);
        return changes;
    }

    /** Returns the latest frontier whose closed ids cannot recur at or after {@link #stableFrontier}. */
    private long computeExpiredFrontier() {
        return idRetentionNanos == EVICTION_BY_COUNT
                ? Timestamps.END
                : Timestamps.subtract(stableFrontier, idRetentionNanos);
    }

    private void expireAlerts(long withdrawalDelayNanos) {
        closedIds.expireIds(computeExpiredFrontier());
        if (matcher != null) {
            matcher.evictAlerts(Timestamps.subtract(stableFrontier, Math.max(withdrawalDelayNanos, idRetentionNanos)));
        }
    }

    private void requireCapacity() {
        int limit = matcher == null ? MAX_CLOSED_ID_COUNT : MAX_MATCHABLE_ALERT_COUNT;
        if ((matcher == null ? closedIds.getIdCount() : matcher.getAlertCount() - openAlerts.size()) > limit) {
            throw new AustralisException(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    "over " + limit + " closed alerts can still recur, and would trigger again if they were forgotten;"
                            + " pass --forget-after, or put a time in the query's key");
        }
    }

    private List<AlertChange> applyTentative(QueryEvent.Tentative event) {
        if (tentativeRows.getRowCount()
                        + withdrawalCandidates.size()
                        + event.rows().rowCount()
                > MAX_TENTATIVE_ROW_COUNT) {
            throw new AustralisException(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    "over " + MAX_TENTATIVE_ROW_COUNT
                            + " tentative rows await correction; subscribe to events instead of changes");
        }
        if (!event.rows().isEmpty()) {
            // A subscription from BEGINNING would skip the stable form of these rows once it has expired.
            stableFrontier = Math.max(stableFrontier, Timestamps.MIN_ROW_TIME);
        }
        LongSet affectedIds = tentativeRows.removeSpan(event.from(), event.to());
        List<AlertRow> rows = identifyRows(event.rows());
        rows.forEach(row -> affectedIds.add(row.id()));
        // The oldest version is added last, so that an alert keeps its row when an incomparable version arrives.
        IdentityHashMap<AlertRow, List<MissingInput>> missingByRow = new IdentityHashMap<>();
        List<List<Integer>> rowIndexesByVersion = event.listRowIndexesByVersion();
        for (int index = event.versions().size() - 1; index >= 0; index--) {
            for (int rowIndex : rowIndexesByVersion.get(index)) {
                tentativeRows.addRow(rows.get(rowIndex));
                missingByRow.put(rows.get(rowIndex), event.versions().get(index).missing());
            }
        }
        List<AlertChange> changes = new ArrayList<>();
        for (long id : affectedIds) {
            AlertRow row = tentativeRows.findLatestRow(id);

            if (row == null) {
                scheduleWithdrawalIfAbsent(id);
            } else if (!closedIds.isConfirmed(id)) {
                AlertRow previous = removeOpenAlert(id);
                openAlerts.put(id, row);
                if (previous == null || !previous.hasSameValues(row)) {
                    boolean isNew = previous == null && !closedIds.containsId(id);
                    changes.add(new AlertChange(
                            isNew ? AlertChange.Type.NEW : AlertChange.Type.UPDATED,
                            row,
                            false,
                            missingByRow.getOrDefault(row, event.missing())));
                }
            }
        }
        return changes;
    }

    private void scheduleWithdrawalIfAbsent(long id) {
        AlertRow row = openAlerts.get(id);
        if (row != null && tentativeRows.findLatestRow(id) == null) {
            withdrawalCandidates.add(row);
        }
    }

    private AlertChange closeAlert(AlertChange.Type type, AlertRow row, long expiredFrontier) {
        removeOpenAlert(row.id());
        closedIds.addId(row.id(), stableFrontier, type == AlertChange.Type.CONFIRMED);
        closedIds.expireIds(expiredFrontier);
        return new AlertChange(type, row, true, List.of());
    }

    private @Nullable AlertRow removeOpenAlert(long id) {
        AlertRow row = openAlerts.remove(id);
        if (row != null) {
            withdrawalCandidates.remove(row);
        }
        return row;
    }
}
