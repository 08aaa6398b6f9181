package org.australis.benchmarks.flink;

import java.util.List;
import java.util.function.Consumer;
import org.apache.flink.api.common.functions.FlatMapFunction;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.functions.source.legacy.SourceFunction;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.binary.BinaryStringData;
import org.apache.flink.table.types.logical.DecimalType;
import org.apache.flink.table.types.logical.LogicalType;
import org.australis.benchmarks.workload.InputReplay;
import org.australis.benchmarks.workload.LocalReference;
import org.australis.benchmarks.workload.ResultDigest;
import org.australis.benchmarks.workload.Workload;
import org.australis.core.batch.Batch;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;

/** Connects a {@link FlinkJob} to the replayed input and to the digests. */
public final class FlinkRunner {
    private FlinkRunner() {}

    @SuppressWarnings("deprecation") // See ReplaySource.
    public static void runWorkload(Workload workload, InputReplay input, List<ResultDigest> digests) throws Exception {
        FlinkJob job = new FlinkJob();
        List<TableDefinition> tables = input.getTables();
        DataStream<RowData> rows = job.environment.addSource(
                new ReplaySource(LocalReference.registerTarget(input)), FlinkJob.describeRows(tables.getFirst()));
        for (int index = 0; index < tables.size(); index++) {
            TableDefinition table = tables.get(index);
            job.addTable(
                    table.name(),
                    tables.size() == 1 ? rows : rows.flatMap(selectTable(index), FlinkJob.describeRows(table)));
        }
        job.runQueries(workload, (index, types) -> createSink(types.toArray(LogicalType[]::new), digests.get(index)));
    }

    private static FlatMapFunction<RowData, RowData> selectTable(int tableIndex) {
        return (row, output) -> {
            if (((BatchRowData) row).tableIndex == tableIndex) {
                output.collect(row);
            }
        };
    }

    private static Consumer<RowData> createSink(LogicalType[] types, ResultDigest digest) {
        int dueColumn = types.length - 1;
        return row -> {
            for (int column = 0; column < dueColumn; column++) {
                addValue(digest, row, column, types[column]);
            }
            digest.endRow(readTime(row, dueColumn));
        };
    }

    private static void addValue(ResultDigest digest, RowData row, int column, LogicalType type) {
        switch (type.getTypeRoot()) {
            case INTEGER -> digest.addLong(row.getInt(column));
            case BIGINT -> digest.addLong(row.getLong(column));
            case DOUBLE -> digest.addDouble(row.getDouble(column));
            case TIMESTAMP_WITHOUT_TIME_ZONE -> digest.addLong(readTime(row, column));
            case DECIMAL -> {
                DecimalType decimal = (DecimalType) type;
                digest.addLong(row.getDecimal(column, decimal.getPrecision(), decimal.getScale())
                        .toUnscaledLong());
            }
            case VARCHAR -> {
                BinaryStringData text = (BinaryStringData) row.getString(column);
                digest.addText(text.getSizeInBytes(), text.byteAt(0), text.byteAt(text.getSizeInBytes() - 1));
            }
            default ->
                throw new IllegalArgumentException("result column " + column + " has the unsupported type " + type);
        }
    }

    @SuppressWarnings("deprecation") // See ReplaySource.
    static void emitRows(SourceFunction.SourceContext<RowData> context, int tableIndex, Batch batch) {
        BatchRowData view = new BatchRowData(tableIndex, batch);
        // Holding the lock for the whole batch saves an atomic instruction per row.
        synchronized (context.getCheckpointLock()) {
            for (; view.row < batch.rowCount(); view.row++) {
                context.collect(view);
            }
        }
    }

    static long readTime(RowData row, int column) {
        return row.getTimestamp(column, 3).getMillisecond() * Timestamps.MILLISECOND;
    }

    /** Pushes rows in a plain loop, and emits an exact watermark after each tick. */
    @SuppressWarnings("deprecation") // The newer Source interface would add splits and an enumerator, and nothing else.
    private record ReplaySource(LocalReference<InputReplay> reference) implements SourceFunction<RowData> {
        @Override
        public void run(SourceContext<RowData> context) {
            InputReplay input = reference.getTarget();

            while (input.advanceTick()) {
                input.readBatches((tableIndex, batch) -> emitRows(context, tableIndex, batch));
                context.emitWatermark(new Watermark(input.getBoundary() / Timestamps.MILLISECOND - 1));
            }
        }

        @Override
        public void cancel() {}
    }
}
