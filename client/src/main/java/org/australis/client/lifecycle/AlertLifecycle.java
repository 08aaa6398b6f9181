package org.australis.client.lifecycle;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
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
import java.util.stream.Gatherers;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.DividedBatchCodec;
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
    static final int MAX_CLOSED_ID_COUNT = 1_000_000;
    static final int MAX_TENTATIVE_ROW_COUNT = 1_000_000;
    private static final int STORED_PART_ROW_COUNT = 1024;

    private final List<Integer> keyColumns;
    private final TentativeRows tentativeRows = new TentativeRows();

    /** The last row of each alert that is neither confirmed nor withdrawn, by id. */
    private final Map<Long, AlertRow> openAlerts = new HashMap<>();

    /** The values of {@link #openAlerts} whose id has no tentative row any more. */
    private final NavigableSet<AlertRow> withdrawalCandidates =
            new TreeSet<>(Comparator.comparingLong(AlertRow::getTime).thenComparingLong(AlertRow::id));

    /** True for a confirmed id and false for a withdrawn one, least recently closed first. */
    private final Long2ObjectLinkedOpenHashMap<Boolean> closedIds = new Long2ObjectLinkedOpenHashMap<>();

    /** Null if the key has no tolerance. */
    private @Nullable AlertMatcher matcher;

    private long stableFrontier;

    /** Creates the state of a subscription to {@code query} that begins at {@code from}. */
    public AlertLifecycle(QueryDescription query, long from) {
        this(query.keyColumns(), from);
        matcher = query.keyTolerances().isEmpty() ? null : new AlertMatcher(query);
    }

    /** Like {@link #AlertLifecycle(QueryDescription, long)}, for a key without tolerances. */
    public AlertLifecycle(List<Integer> keyColumns, long from) {
        this.keyColumns = keyColumns;
        stableFrontier = from;
    }

    /** Reads what {@link #writeState} wrote, up to the end of {@code reader}. */
    public static AlertLifecycle readState(WireReader reader) {
        AlertLifecycle lifecycle = new AlertLifecycle(reader.readList(WireReader::readInt), reader.readLong());
        for (int count = reader.readCount(MAX_CLOSED_ID_COUNT); count > 0; count--) {
            lifecycle.closedIds.putAndMoveToLast(reader.readLong(), reader.readBoolean());
        }
        // A few bytes can expand to millions of rows, so the batches are decoded after the rest has proved valid.
        WireReader tentativeRows = lifecycle.skipRows(reader);
        WireReader openRows = lifecycle.skipRows(reader);
        lifecycle.matcher = reader.remaining() == 0 ? null : AlertMatcher.readState(reader);
        // The rows are in time order, so an alert ends with its latest one.
        for (AlertRow row : lifecycle.readRows(tentativeRows)) {
            lifecycle.tentativeRows.addRow(row);
            if (!lifecycle.isConfirmed(row.id())) {
                lifecycle.openAlerts.put(row.id(), row);
            }
        }
        for (AlertRow row : lifecycle.readRows(openRows)) {
            lifecycle.openAlerts.put(row.id(), row);
            lifecycle.scheduleWithdrawalIfAbsent(row.id());
        }
        return lifecycle;
    }

    private List<AlertRow> readRows(WireReader reader) {
        List<AlertRow> rows = new ArrayList<>();
        DividedBatchCodec.readParts(reader).forEach(part -> rows.addAll(identifyRows(part)));
        return rows;
    }

    private static void writeRows(WireWriter writer, Collection<AlertRow> rows) {
        DividedBatchCodec.writeBatches(
                writer,
                rows.stream()
                        .gather(Gatherers.windowFixed(STORED_PART_ROW_COUNT))
                        .map(AlertRow::buildBatch));
    }

    private boolean isConfirmed(long id) {
        return closedIds.containsKey(id) && closedIds.get(id);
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
        List<AlertRow> rows = AlertRow.listRows(batch, keyColumns);
        return matcher == null ? rows : matcher.assignIds(batch, rows);
    }

    /** Writes the whole state. The caller's format versions it. */
    public void writeState(WireWriter writer) {
        writer.writeList(keyColumns, WireWriter::writeInt);
        writer.writeLong(stableFrontier);
        writer.writeList(closedIds.long2ObjectEntrySet(), (target, entry) -> {
            target.writeLong(entry.getLongKey());
            target.writeBoolean(entry.getValue());
        });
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
     * Applies the next event and returns the changes that it causes.
     *
     * @param withdrawalDelayNanos see {@link AlertOptions}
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
            changes.add(closeAlert(AlertChange.Type.WITHDRAWN, withdrawalCandidates.first()));
        }
        return changes;
    }

    private List<AlertChange> applyStable(QueryEvent.Stable event, long withdrawalDelayNanos) {
        List<AlertChange> changes = new ArrayList<>();
        for (AlertRow row : identifyRows(event.rows())) {
            if (!openAlerts.containsKey(row.id()) && !closedIds.containsKey(row.id())) {
                changes.add(new AlertChange(AlertChange.Type.NEW, row, true, List.of()));
            }
            changes.add(closeAlert(AlertChange.Type.CONFIRMED, row));
        }
        stableFrontier = event.to();
        for (long id : tentativeRows.removeSpan(Timestamps.BEGINNING, stableFrontier)) {
            scheduleWithdrawalIfAbsent(id);
        }
        while (!withdrawalCandidates.isEmpty()
                && (stableFrontier == Timestamps.END
                        || Timestamps.add(withdrawalCandidates.first().getTime(), withdrawalDelayNanos)
                                < stableFrontier)) {
            changes.add(closeAlert(AlertChange.Type.WITHDRAWN, withdrawalCandidates.first()));
        }
        if (matcher != null) {
            matcher.evictAlerts(Timestamps.subtract(stableFrontier, withdrawalDelayNanos));
        }
        return changes;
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
            } else if (!isConfirmed(id)) {
                AlertRow previous = removeOpenAlert(id);
                openAlerts.put(id, row);
                if (previous == null || !previous.hasSameValues(row)) {
                    boolean isNew = previous == null && !closedIds.containsKey(id);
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

    private AlertChange closeAlert(AlertChange.Type type, AlertRow row) {
        removeOpenAlert(row.id());
        closedIds.putAndMoveToLast(row.id(), type == AlertChange.Type.CONFIRMED);
        if (closedIds.size() > MAX_CLOSED_ID_COUNT) {
            closedIds.removeFirst();
        }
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
