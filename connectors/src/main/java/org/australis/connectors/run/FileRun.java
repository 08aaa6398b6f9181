package org.australis.connectors.run;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.australis.connectors.input.Input;
import org.australis.connectors.input.InputLayout;
import org.australis.connectors.input.InputReader;
import org.australis.connectors.input.RejectionLog;
import org.australis.connectors.input.RowSorter;
import org.australis.connectors.input.StreamAssigner;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.schema.DataType;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.engine.PipelineOptions;
import org.australis.engine.plan.QueryPlan;
import org.australis.protocol.admin.AdminMethods.StreamDescription;
import org.australis.sql.ChunkedQuery;

/** Reads the whole input, then feeds it to every query in time order. The queries run in parallel. */
public final class FileRun {
    /** The input that the queries get between two boundaries, per table. */
    private static final long STEP_BYTES = 2 << 20;

    private final LocalScript script;
    private final Map<String, Batch> referenceTables = new HashMap<>();
    private final List<TableFeed> feeds = new ArrayList<>();

    /** The totals of one query. {@code errorCount} counts the expression evaluations that failed and yielded NULL. */
    public record QuerySummary(String name, long rowCount, long errorCount) {}

    /** Reads the inputs, which are listed by table name. */
    public FileRun(LocalScript script, Map<String, List<Input>> inputsByTable, RejectionLog rejections)
            throws InterruptedException {
        this.script = script;
        inputsByTable.keySet().forEach(script::getTable);
        script.listQueries().forEach(query -> requireInputs(query, inputsByTable.keySet()));
        long remainingBytes = RowSorter.MAX_BYTES;
        for (Map.Entry<String, List<Input>> entry : inputsByTable.entrySet()) {
            TableDefinition table = script.getTable(entry.getKey());
            List<Input> inputs = entry.getValue();
            try (InputReader reader = new InputReader(
                    table,
                    InputLayout.fromOptions(table, Map.of()),
                    inputs,
                    index -> createAssigner(table, inputs.get(index), index))) {
                if (table.reference()) {
                    referenceTables.put(table.name(), reader.readReferenceRows(rejections));
                } else {
                    RowSorter sorter = new RowSorter(remainingBytes);
                    reader.readAllRows(rejections, sorter::addRows);
                    remainingBytes -= sorter.getHeldBytes();
                    feeds.add(new TableFeed(table.name(), sorter));
                }
            }
        }
    }

    /**
     * Runs the queries to the end. Call it once.
     *
     * @param outputs returns the consumer of a query's rows, which gets them in canonical order, on any thread
     */
    public List<QuerySummary> runQueries(Function<LocalScript.Query, Consumer<Batch>> outputs) {
        List<RunningQuery> queries = script.listQueries().stream()
                .map(query -> new RunningQuery(query, referenceTables, outputs.apply(query)))
                .toList();
        long boundary;
        do {
            boundary = feeds.stream().mapToLong(TableFeed::prepareStep).min().orElse(Timestamps.END);
            long stepEnd = boundary;
            Map<String, Batch> rowsByTable = new LinkedHashMap<>();
            feeds.forEach(feed -> rowsByTable.put(feed.table, feed.takeRows(stepEnd)));
            queries.parallelStream().forEach(query -> query.runStep(rowsByTable, stepEnd));
        } while (boundary != Timestamps.END);
        return queries.stream().map(RunningQuery::summarizeQuery).toList();
    }

    private static void requireInputs(LocalScript.Query query, Set<String> inputTables) {
        Stream.concat(query.plan().scans().stream().map(QueryPlan.Scan::table), query.plan().referenceTables().stream())
                .filter(table -> !inputTables.contains(table))
                .findFirst()
                .ifPresent(table -> {
                    throw AustralisException.invalid("query '" + query.name() + "' reads table '" + table
                            + "', which has no input; add --input " + table + "=FILE (an empty file has no rows)");
                });
    }

    /**
     * Rows that name no stream belong to the table's only declared stream. Otherwise each file is a stream, named after
     * the file or, in a numeric stream column, numbered from 1.
     */
    private StreamAssigner createAssigner(TableDefinition table, Input input, int inputIndex) {
        List<StreamDescription> streams = script.listStreams(table.name());
        boolean isNumeric = table.streamColumn() >= 0
                && table.schema().getType(table.streamColumn()).kind() != DataType.Kind.VARCHAR;
        String name = isNumeric ? String.valueOf(inputIndex + 1) : input.filename();
        StreamDescription defaultStream = streams.stream()
                .filter(stream -> streams.size() == 1 || stream.name().equals(name))
                .findFirst()
                .orElse(new StreamDescription(name, "", "", Timestamps.BEGINNING));
        return new StreamAssigner(table, streams, defaultStream, null);
    }

    /** The remaining rows of a stream table. */
    private static final class TableFeed {
        private final String table;
        private final RowSorter sorter;
        private Batch pendingRows = Batch.EMPTY;
        private long pendingEnd;

        TableFeed(String table, RowSorter sorter) {
            this.table = table;
            this.sorter = sorter;
        }

        /** Returns the latest boundary that {@link #takeRows} accepts. */
        long prepareStep() {
            if (pendingRows.isEmpty()) {
                RowSorter.Release release = sorter.releaseRows(Timestamps.END, STEP_BYTES);
                pendingRows = release.rows();
                pendingEnd = release.to();
            }
            return pendingEnd;
        }

        Batch takeRows(long boundary) {
            Batch rows = pendingRows.slice(Timestamps.BEGINNING, boundary);
            pendingRows = pendingRows.slice(boundary, Timestamps.END);
            return rows;
        }
    }

    private static final class RunningQuery {
        private final String name;
        private final ChunkedQuery query;
        private final Consumer<Batch> output;
        private long rowCount;

        RunningQuery(LocalScript.Query definition, Map<String, Batch> referenceTables, Consumer<Batch> output) {
            long memoryQuotaBytes = Runtime.getRuntime().maxMemory() / 4;
            name = definition.name();
            query = new ChunkedQuery(
                    definition.plan(), new PipelineOptions(definition.start(), referenceTables, memoryQuotaBytes));
            this.output = output;
        }

        void runStep(Map<String, Batch> rowsByTable, long boundary) {
            try {
                query.runToBoundary(rowsByTable, boundary, rows -> {
                    rowCount += rows.rowCount();
                    output.accept(rows);
                });
            } catch (AustralisException exception) {
                throw new AustralisException(
                        exception.code(), "query '" + name + "': " + exception.getMessage(), exception);
            }
        }

        QuerySummary summarizeQuery() {
            return new QuerySummary(name, rowCount, query.getErrorCount());
        }
    }
}
