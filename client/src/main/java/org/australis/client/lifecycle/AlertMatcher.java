package org.australis.client.lifecycle;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowHash;
import org.australis.core.schema.KeyTolerance;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Values;
import org.australis.core.wire.Json;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.protocol.admin.AdminMethods.QueryDescription;
import org.jspecify.annotations.Nullable;

/**
 * Assigns rows to alerts for a key with tolerances. A row joins the oldest alert with all of whose rows it agrees, and
 * otherwise starts an alert that has its id. The invariants:
 *
 * <ul>
 *   <li>Two rows that differ by more than a tolerance never have the same id.
 *   <li>A row that is assigned again gets the same id, since an alert only ever accepts fewer rows.
 * </ul>
 *
 * <p>The Python client implements the same rules, and both are tested against {@code tolerance-cases.json}.
 */
final class AlertMatcher {
    /** Alerts beyond this count are forgotten, oldest first, once they are closed and their retention has passed. */
    static final int RETAINED_ALERT_COUNT = 10_000;

    private record Definition(Schema schema, List<Integer> exactColumns, List<KeyTolerance> tolerances) {}

    /** {@code value} is the last coordinate of the first row's first point: a number or a latitude. */
    private record IndexKey(long exactHash, double value, long sequence) {}

    /** {@code latestTime} is the latest result time of its rows, and {@code extents} are parallel to the tolerances. */
    private record Alert(IndexKey key, long id, long latestTime, List<KeyExtent> extents) {}

    private final Definition definition;
    private final NavigableMap<IndexKey, Alert> alertsByKey =
            new TreeMap<>(Comparator.comparingLong(IndexKey::exactHash)
                    .thenComparingDouble(IndexKey::value)
                    .thenComparingLong(IndexKey::sequence));
    private final NavigableSet<Alert> alertsByTime = new TreeSet<>(Comparator.comparingLong(Alert::latestTime)
            .thenComparingLong(alert -> alert.key().sequence()));
    private long nextSequence;

    /** {@code query} has at least one tolerance. */
    AlertMatcher(QueryDescription query) {
        this(new Definition(
                query.schema(),
                query.keyColumns().stream()
                        .filter(column -> query.keyTolerances().stream()
                                .noneMatch(tolerance -> tolerance.columns().contains(column)))
                        .toList(),
                query.keyTolerances()));
    }

    private AlertMatcher(Definition definition) {
        this.definition = definition;
    }

    static AlertMatcher readState(WireReader reader) {
        AlertMatcher matcher = new AlertMatcher(Json.decode(reader.readBytes(), Definition.class));
        matcher.nextSequence = reader.readLong();
        reader.readList(_ -> new Alert(
                        new IndexKey(reader.readLong(), reader.readDouble(), reader.readLong()),
                        reader.readLong(),
                        reader.readLong(),
                        reader.readList(KeyExtent::readState)))
                .forEach(matcher::putAlert);
        return matcher;
    }

    void writeState(WireWriter writer) {
        writer.writeBytes(Json.encode(definition));
        writer.writeLong(nextSequence);
        writer.writeList(alertsByTime, (_, alert) -> {
            writer.writeLong(alert.key().exactHash());
            writer.writeDouble(alert.key().value());
            writer.writeLong(alert.key().sequence());
            writer.writeLong(alert.id());
            writer.writeLong(alert.latestTime());
            writer.writeList(alert.extents(), (_, extent) -> extent.writeState(writer));
        });
    }

    /** Returns {@code rows}, which are those of {@code batch}, with the ids of their alerts. */
    List<AlertRow> assignIds(Batch batch, List<AlertRow> rows) {
        long[] exactHashes = RowHash.hashKeys(batch, definition.exactColumns());
        List<AlertRow> assignedRows = new ArrayList<>();
        for (AlertRow row : rows) {
            assignedRows.add(new AlertRow(assignId(row, exactHashes[row.index()]), batch, row.index()));
        }
        return assignedRows;
    }

    int getAlertCount() {
        return alertsByTime.size();
    }

    /** Forgets surplus alerts whose rows are all before {@code closedBefore}. */
    void evictAlerts(long closedBefore) {
        while (alertsByTime.size() > RETAINED_ALERT_COUNT
                && alertsByTime.first().latestTime() < closedBefore) {
            alertsByKey.remove(alertsByTime.removeFirst().key());
        }
    }

    private long assignId(AlertRow row, long exactColumnsHash) {
        long exactHash = exactColumnsHash;
        List<List<BigDecimal>> points = new ArrayList<>();
        for (KeyTolerance tolerance : definition.tolerances()) {
            List<BigDecimal> point = readPoint(row, tolerance.columns());
            if (point == null) {
                // NULL, NaN and the infinities match only the same values.
                exactHash = RowHash.mix(
                        exactHash + points.size() + RowHash.hashKeys(row.toBatch(), tolerance.columns())[0]);
                point = Collections.nCopies(tolerance.columns().size(), BigDecimal.ZERO);
            }
            points.add(point);
        }
        Alert alert = findAlert(exactHash, points);
        if (alert == null) {
            alert = new Alert(
                    createIndexKey(exactHash, points.getFirst().getLast(), nextSequence++),
                    row.id(),
                    row.getTime(),
                    points.stream().map(point -> new KeyExtent(List.of(point))).toList());
        }
        for (int index = 0; index < points.size(); index++) {
            alert.extents().get(index).addPoint(points.get(index));
        }
        alertsByTime.remove(alert);
        putAlert(new Alert(alert.key(), alert.id(), Math.max(alert.latestTime(), row.getTime()), alert.extents()));
        return alert.id();
    }

    private @Nullable Alert findAlert(long exactHash, List<List<BigDecimal>> points) {
        List<KeyTolerance> tolerances = definition.tolerances();
        BigDecimal value = points.getFirst().getLast();
        BigDecimal limit = tolerances.getFirst().limit();
        return alertsByKey
                .subMap(
                        createIndexKey(exactHash, value.subtract(limit), 0),
                        createIndexKey(exactHash, value.add(limit), Long.MAX_VALUE))
                .values()
                .stream()
                .filter(alert -> IntStream.range(0, points.size())
                        .allMatch(index -> alert.extents()
                                .get(index)
                                .acceptsPoint(
                                        points.get(index), tolerances.get(index).limit())))
                .min(Comparator.comparingLong(alert -> alert.key().sequence()))
                .orElse(null);
    }

    private static IndexKey createIndexKey(long exactHash, BigDecimal value, long sequence) {
        return new IndexKey(exactHash, value.doubleValue(), sequence);
    }

    private void putAlert(Alert alert) {
        alertsByKey.put(alert.key(), alert);
        alertsByTime.add(alert);
    }

    /** Returns the decimal values that JSON shows, with times in nanoseconds, or null if one is not a finite number. */
    private @Nullable List<BigDecimal> readPoint(AlertRow row, List<Integer> columns) {
        List<BigDecimal> point = new ArrayList<>();
        for (int column : columns) {
            switch (Values.readObject(
                    row.batch().getColumn(column),
                    row.index(),
                    definition.schema().getType(column))) {
                case Instant time -> point.add(BigDecimal.valueOf(Timestamps.fromInstant(time)));
                case Duration interval -> point.add(BigDecimal.valueOf(interval.toNanos()));
                case Number number
                when Double.isFinite(number.doubleValue()) -> point.add(new BigDecimal(Values.formatObject(number)));
                case null, default -> {
                    return null;
                }
            }
        }
        return point;
    }
}
