package org.australis.connectors.kafka;

import java.util.function.Consumer;
import org.australis.connectors.ingest.BoundaryOptions;
import org.australis.connectors.ingest.ChunkFilter;
import org.australis.connectors.ingest.DisorderFilter;
import org.australis.connectors.ingest.RowFeed;
import org.australis.connectors.input.InputLayout;
import org.australis.connectors.input.MessageConverter;
import org.australis.connectors.input.StreamAssigner;
import org.australis.core.schema.TableDefinition;

/**
 * A topic to ingest.
 *
 * @param group the consumer group that stores the offsets
 * @param exitsAtEnd whether the input ends with the records that the topic has at the start
 * @param declaresEnd whether the user has declared that the last block is complete
 */
public record KafkaInput(
        KafkaSettings settings,
        String topic,
        String group,
        boolean exitsAtEnd,
        boolean declaresEnd,
        BoundaryOptions boundaries,
        Consumer<String> messages)
        implements RowFeed.Factory {
    @Override
    public RowFeed openFeed(
            TableDefinition table,
            InputLayout layout,
            StreamAssigner streams,
            ChunkFilter chunkFilter,
            RowFeed.LocalState state) {
        return new KafkaFeed(
                this,
                exitsAtEnd && !declaresEnd && layout.marker() != null,
                MessageConverter.createFactory(topic, table, layout, streams, settings.createRegistryClient(messages)),
                () -> createFilter(table, layout, chunkFilter),
                chunkFilter::readClock,
                new TopicEvidence(state));
    }

    /** After an outage, producers that share a partition deliver their backlogs in any order. So with only {@code --max-lag}, the clock leads. */
    private DisorderFilter createFilter(TableDefinition table, InputLayout layout, ChunkFilter chunkFilter) {
        DisorderFilter filter = boundaries.createFilter(table, layout, chunkFilter);
        if (boundaries.maxLagNanos() != null && boundaries.maxDisorderNanos() == null) {
            filter.deferRows(OutageTracker.MAX_RECONNECT_NANOS);
        }
        return filter;
    }
}
