package org.australis.benchmarks.flink;

import java.time.Duration;
import java.util.stream.IntStream;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.functions.source.legacy.SourceFunction;
import org.apache.flink.table.data.RowData;
import org.australis.benchmarks.workload.LocalReference;
import org.australis.benchmarks.workload.OutageInput;
import org.australis.benchmarks.workload.OutageOutput;
import org.australis.benchmarks.workload.Workload;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.lab.skywatch.traffic.SkyWatchTraffic;
import org.jspecify.annotations.Nullable;

/** Runs query A over twelve Flink sources, each with its own watermarks. */
@SuppressWarnings("deprecation") // See FlinkRunner.ReplaySource.
public final class FlinkOutage {
    private FlinkOutage() {}

    /** Runs to the end of the input. With a null {@code idleTimeout}, Flink waits for a silent source. */
    public static OutageOutput runQuery(Workload workload, OutageInput input, @Nullable Duration idleTimeout)
            throws Exception {
        FlinkJob job = new FlinkJob();
        TableDefinition table = workload.listInputTables().getFirst();
        LocalReference<OutageInput> reference = LocalReference.registerTarget(input);
        WatermarkStrategy<RowData> watermarks = WatermarkStrategy.<RowData>forBoundedOutOfOrderness(
                        Duration.ofNanos(SkyWatchTraffic.TICK_DURATION))
                .withTimestampAssigner((row, _) -> FlinkRunner.readTime(row, 0) / Timestamps.MILLISECOND);
        job.addTable(
                table.name(),
                IntStream.range(0, OutageInput.SOURCE_COUNT)
                        .<DataStream<RowData>>mapToObj(source -> job.environment
                                .addSource(new PacedSource(reference, source), FlinkJob.describeRows(table))
                                .assignTimestampsAndWatermarks(
                                        idleTimeout == null ? watermarks : watermarks.withIdleness(idleTimeout)))
                        .reduce(DataStream::union)
                        .orElseThrow());
        OutageOutput output = new OutageOutput();
        job.runQueries(
                workload,
                (_, _) -> row -> output.addRow(
                        new OutageOutput.Row(
                                row.getInt(0), row.getLong(1), row.getDouble(2), FlinkRunner.readTime(row, 4)),
                        true));
        return output;
    }

    private record PacedSource(LocalReference<OutageInput> input, int source) implements SourceFunction<RowData> {
        @Override
        public void run(SourceContext<RowData> context) {
            input.getTarget().runSource(source, (batch, _) -> FlinkRunner.emitRows(context, 0, batch));
        }

        @Override
        public void cancel() {}
    }
}
