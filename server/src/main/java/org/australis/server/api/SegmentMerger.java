package org.australis.server.api;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.batch.Column;
import org.australis.core.schema.TableDefinition;
import org.australis.ingest.store.StreamColumns;
import org.australis.server.api.RequestParser.Segment;
import org.australis.server.api.RequestParser.SegmentRequest;

/**
 * Merges the single-stream segments of a request that have the same span and region, so that a site costs one log entry
 * and one comparison however its source writes it. The cluster accepts a merged segment exactly if it would accept each
 * part. Immutable.
 */
final class SegmentMerger {
    /** Keeps a merged segment of numbers below the size up to which a source hedges it. */
    private static final int MAX_MERGED_VALUE_COUNT = 100_000;

    private final TableEntry entry;
    private final TableDefinition table;
    private final StreamColumns columns;
    private final Map<String, Integer> indexesByName = new HashMap<>();

    private record GroupKey(String region, long from, long to) {}

    private static final class Group {
        private final IntList segmentIndexes = new IntArrayList();
        private final Set<String> streams = new HashSet<>();
        private long valueCount;
    }

    SegmentMerger(TableEntry entry) {
        this.entry = entry;
        table = entry.definition();
        columns = new StreamColumns(table, entry.streams());
        entry.streams().forEach(stream -> indexesByName.put(stream.name(), indexesByName.size()));
    }

    TableEntry getEntry() {
        return entry;
    }

    /** Returns lists of segment indexes, in the order of their first index. Each list can be sent as one segment. */
    List<IntList> groupSegments(SegmentRequest request) {
        List<IntList> groups = new ArrayList<>();
        Map<GroupKey, Group> openGroups = new HashMap<>();
        for (int index = 0; index < request.segments().size(); index++) {
            Segment segment = request.segments().get(index);
            String stream = segment.streams().getFirst();
            int streamIndex = indexesByName.getOrDefault(stream, -1);
            if (segment.streams().size() > 1
                    || streamIndex < 0
                    || !hasOnlyOwnRows(request.rows(), segment, streamIndex)) {
                groups.add(IntList.of(index));
                continue;
            }
            GroupKey key = new GroupKey(entry.streams().get(streamIndex).region(), segment.from(), segment.to());
            long valueCount = (long) segment.rowCount() * table.schema().size();
            Group group = openGroups.get(key);
            if (group == null
                    || group.valueCount + valueCount > MAX_MERGED_VALUE_COUNT
                    || group.streams.contains(stream)) {
                group = new Group();
                openGroups.put(key, group);
                groups.add(group.segmentIndexes);
            }
            group.segmentIndexes.add(index);
            group.streams.add(stream);
            group.valueCount += valueCount;
        }
        return groups;
    }

    /** Returns the rows of {@code parts}, which are of one group. Only several parts need their stream and site values. */
    Batch mergeRows(Batch rows, List<Segment> parts) {
        int rowCount = parts.stream().mapToInt(Segment::rowCount).sum();
        if (rowCount == 0) {
            return Batch.EMPTY;
        }
        if (parts.size() == 1 && rowCount == rows.rowCount()) {
            return rows;
        }
        BatchBuilder builder = new BatchBuilder(table.schema(), rowCount);
        for (Segment part : parts) {
            if (parts.size() == 1) {
                builder.appendRange(rows, part.firstRow(), part.rowCount());
            } else {
                appendFilledRows(builder, rows, part);
            }
        }
        return builder.buildWithTimeColumn(table.timeColumn());
    }

    private void appendFilledRows(BatchBuilder builder, Batch rows, Segment part) {
        int streamIndex = indexesByName.getOrDefault(part.streams().getFirst(), -1);
        for (int row = part.firstRow(); row < part.firstRow() + part.rowCount(); row++) {
            for (int column = 0; column < table.schema().size(); column++) {
                Column values = rows.getColumn(column);
                if (values.isNull(row) && column == table.streamColumn()) {
                    builder.getColumn(column).appendRow(columns.getStreamValues(), streamIndex);
                } else if (values.isNull(row) && column == table.siteColumn()) {
                    builder.getColumn(column).appendRow(columns.getSiteValues(), streamIndex);
                } else {
                    builder.getColumn(column).appendRow(values, row);
                }
            }
            builder.endRow(rows.times()[row]);
        }
    }

    /** A row that names another stream is invalid in its own segment, but would be valid in a merged one. */
    private boolean hasOnlyOwnRows(Batch rows, Segment segment, int streamIndex) {
        if (table.streamColumn() < 0) {
            return segment.rowCount() == 0;
        }
        Column values = rows.getColumn(table.streamColumn());
        for (int row = segment.firstRow(); row < segment.firstRow() + segment.rowCount(); row++) {
            if (!values.isNull(row) && columns.findStreamIndex(values, row) != streamIndex) {
                return false;
            }
        }
        return true;
    }
}
