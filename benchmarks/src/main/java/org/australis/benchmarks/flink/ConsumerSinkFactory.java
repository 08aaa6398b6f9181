package org.australis.benchmarks.flink;

import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.api.connector.sink2.SinkWriter;
import org.apache.flink.api.connector.sink2.WriterInitContext;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.configuration.ConfigOptions;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.table.connector.sink.DynamicTableSink;
import org.apache.flink.table.connector.sink.SinkV2Provider;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.factories.DynamicTableFactory;
import org.apache.flink.table.factories.DynamicTableSinkFactory;
import org.australis.benchmarks.workload.LocalReference;

/** An insert-only connector that passes rows in Flink's internal format to a consumer in this process. */
public final class ConsumerSinkFactory implements DynamicTableSinkFactory {
    static final String IDENTIFIER = "consumer";
    static final ConfigOption<String> REFERENCE =
            ConfigOptions.key("reference").stringType().noDefaultValue();

    @Override
    public String factoryIdentifier() {
        return IDENTIFIER;
    }

    @Override
    public Set<ConfigOption<?>> requiredOptions() {
        return Set.of(REFERENCE);
    }

    @Override
    public Set<ConfigOption<?>> optionalOptions() {
        return Set.of();
    }

    @Override
    public DynamicTableSink createDynamicTableSink(DynamicTableFactory.Context context) {
        String id =
                Objects.requireNonNull(context.getCatalogTable().getOptions().get(REFERENCE.key()));
        return new ConsumerSink(new LocalReference<>(id));
    }

    private record ConsumerSink(LocalReference<Consumer<RowData>> consumer) implements DynamicTableSink, Sink<RowData> {
        @Override
        public ChangelogMode getChangelogMode(ChangelogMode requestedMode) {
            return ChangelogMode.insertOnly();
        }

        @Override
        public SinkRuntimeProvider getSinkRuntimeProvider(DynamicTableSink.Context context) {
            return SinkV2Provider.of(this);
        }

        @Override
        public SinkWriter<RowData> createWriter(WriterInitContext context) {
            return new ConsumerWriter(consumer.getTarget());
        }

        @Override
        public DynamicTableSink copy() {
            return this;
        }

        @Override
        public String asSummaryString() {
            return IDENTIFIER;
        }
    }

    private record ConsumerWriter(Consumer<RowData> consumer) implements SinkWriter<RowData> {
        @Override
        public void write(RowData row, SinkWriter.Context context) {
            consumer.accept(row);
        }

        @Override
        public void flush(boolean endOfInput) {}

        @Override
        public void close() {}
    }
}
