package org.australis.dataflow.replay;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.QueryStreams;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.batch.Batch;
import org.australis.core.schema.Schema;
import org.australis.core.schema.TableDefinition;
import org.australis.core.selection.Selection;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.input.committed.CommittedInput;
import org.australis.dataflow.input.committed.CommittedReader;
import org.jspecify.annotations.Nullable;

/** Plans what a job reads: each partition once, with the streams, columns, rows and span that any of its scans needs. */
final class JobInput {
    /**
     * Scans with equal keys differ only in streams that their own conditions reject.
     *
     * @param exclusiveScan null unless the scan omits other streams too, because it has ended or repairs a record
     */
    private record SourceKey(
            PartitionId partition,
            long membershipVersion,
            @Nullable ScanInput exclusiveScan) {}

    private record GroupedStreams(QueryStreams.Scan scan, Map<String, List<TableEntry.Stream>> streamsByRegion) {}

    /** The sources that one scan of one task reads. */
    static final class ScanInput {
        private final List<Integer> sourceIndexes = new ArrayList<>();

        List<Integer> getSourceIndexes() {
            return sourceIndexes;
        }
    }

    private static final class SourceBuilder {
        final int index;
        final Schema schema;
        final List<List<TableEntry.Stream>> streamLists = new ArrayList<>();
        final List<Selection> selections = new ArrayList<>();
        long from = Timestamps.END;
        long to = Timestamps.BEGINNING;

        SourceBuilder(int index, Schema schema) {
            this.index = index;
            this.schema = schema;
        }
    }

    private final Predicate<PartitionId> partitionFilter;
    private final Map<SourceKey, SourceBuilder> builders = new LinkedHashMap<>();
    private final List<GroupedStreams> groupedStreams = new ArrayList<>();
    private final List<UnaryOperator<Batch>> columnRestorers = new ArrayList<>();

    /** The partitions that fail {@code partitionFilter} count as empty, so only a job whose output is discarded may omit any. */
    JobInput(Predicate<PartitionId> partitionFilter) {
        this.partitionFilter = partitionFilter;
    }

    /** The catalog of {@code query} must have the scan's membership version or a later one. */
    ScanInput addScan(DeployedQuery query, ReplayTask.Scan scan, long to) {
        ScanInput input = new ScanInput();
        TableDefinition table = query.getTable(scan.index()).definition();
        Selection selection = query.getSelection(scan.index());
        boolean isExclusive = selection.streams() != null
                || query.getEntry().scans().get(scan.index()).lastMembershipVersion() < scan.membershipVersion();
        groupStreams(query.getStreams().scans().get(scan.index())).forEach((region, streams) -> {
            PartitionId partition = new PartitionId(table.name(), region);
            if (scan.start() < to && partitionFilter.test(partition)) {
                SourceBuilder builder = builders.computeIfAbsent(
                        new SourceKey(partition, scan.membershipVersion(), isExclusive ? input : null),
                        _ -> new SourceBuilder(builders.size(), table.schema()));
                if (!builder.streamLists.contains(streams)) {
                    builder.streamLists.add(streams);
                }
                builder.selections.add(selection.withStreams(null));
                builder.from = Math.min(builder.from, scan.start());
                builder.to = Math.max(builder.to, to);
                input.sourceIndexes.add(builder.index);
            }
        });
        return input;
    }

    /** Call it once, after all scans have been added. */
    CommittedReader openReader(CommittedInput input) {
        Map<List<Selection>, Selection> unions = new HashMap<>();
        List<CommittedInput.Source> sources = new ArrayList<>();
        builders.forEach((key, builder) -> {
            Selection union = unions.computeIfAbsent(builder.selections, Selection::uniteSelections);
            List<TableEntry.Stream> streams = builder.streamLists.stream()
                    .flatMap(List::stream)
                    .filter(stream -> stream.membershipVersion() <= key.membershipVersion())
                    .distinct()
                    .toList();
            sources.add(new CommittedInput.Source(key.partition(), streams, union, new Span(builder.from, builder.to)));
            columnRestorers.add(rows -> union.restoreColumns(rows, builder.schema));
        });
        return input.openReader(sources);
    }

    /** Most scans of a job have equal streams, of which there can be thousands. */
    private Map<String, List<TableEntry.Stream>> groupStreams(QueryStreams.Scan scan) {
        for (GroupedStreams grouped : groupedStreams) {
            if (grouped.scan().equals(scan)) {
                return grouped.streamsByRegion();
            }
        }
        groupedStreams.add(new GroupedStreams(scan, scan.groupByRegion()));
        return groupedStreams.getLast().streamsByRegion();
    }

    /** Converts rows of a source to the schema of its table. Any thread may call it. */
    Batch restoreColumns(int sourceIndex, Batch rows) {
        return columnRestorers.get(sourceIndex).apply(rows);
    }
}
