package org.australis.ingest.admission;

import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.AustralisException;
import org.australis.core.io.Environment;
import org.australis.core.schema.ClockSkew;
import org.australis.ingest.PartitionView;
import org.australis.ingest.log.EncodedEntry;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.store.PartitionStore;
import org.australis.ingest.store.SegmentRows;
import org.australis.protocol.source.SourceMessage;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The live input of one partition on a node that need not be a member. Its log has only the streams of the node's catalog copy, and all rows
 * are offers. It acknowledges nothing and reports nothing as committed, so the sources keep every segment.
 */
final class FallbackReceiver {
    private static final Logger LOG = LoggerFactory.getLogger(FallbackReceiver.class);

    private final Environment environment;
    private final PartitionId id;
    private final String directory;
    private final PartitionStore store;
    private final Set<TableEntry.Stream> definitions = new HashSet<>();
    private TableEntry table;

    FallbackReceiver(Environment environment, PartitionId id, TableEntry table, String directory, long maxChunkBytes) {
        this.environment = environment;
        this.id = id;
        this.table = table;
        this.directory = directory;
        store = new PartitionStore(environment, directory, table.definition(), maxChunkBytes);
        store.getView().disableCommittedFrontiers();
    }

    /** Returns null until the receiver has streams. */
    @Nullable
    PartitionView findView() {
        return definitions.isEmpty() ? null : store.getView();
    }

    /** Returns whether {@code entry} has the columns with which this receiver was created. */
    boolean hasSchemaOf(TableEntry entry) {
        return entry.definition().schema().equals(table.definition().schema());
    }

    /** Adds the partition's new streams. */
    void applyTable(TableEntry entry) {
        List<TableEntry.Stream> newStreams = entry.streams().stream()
                .filter(stream -> stream.region().equals(id.region()) && !definitions.contains(stream))
                .toList();
        if (!newStreams.isEmpty()) {
            store.append(EncodedEntry.encode(new LogEntry.StreamCreation(newStreams)), null, PartitionView.NO_ORIGIN);
            store.commit(store.getLog().getLastIndex());
            definitions.addAll(newStreams);
        }
        table = entry;
    }

    /** Returns the indexes of those of {@code names} that are streams of the partition. */
    StreamSet findStreams(Collection<String> names) {
        StreamSet streams = new StreamSet();
        names.stream()
                .mapToInt(store.getCommitted()::findStreamIndex)
                .filter(index -> index >= 0)
                .forEach(streams::set);
        return streams;
    }

    void limitOffers() {
        store.limitOffers(
                environment.storage().getUsableBytes(), environment.clock().monotonicNanos());
    }

    void recordSourceActivity(StreamSet streams, long ageNanos) {
        store.getView().recordSourceActivity(streams, ageNanos);
    }

    /** Makes a segment readable, unless it is invalid or cannot be stored. Only the primary reports errors to the source. */
    void offerSegment(SourceMessage.Segment message, long originNanos) {
        StreamSet streams = findStreams(message.streams());
        if (streams.cardinality() < message.streams().size()
                || environment.storage().isCongested()) {
            return;
        }
        try {
            SegmentRows segment = SegmentValidator.validate(store.getColumns(), streams, message);
            if (segment.segment().getFiniteEnd()
                    <= ClockSkew.fromTable(table.definition())
                            .computeLimit(environment.clock().wallNanos())) {
                store.offer(segment.encoded(), segment.rows().findDecodedBatch(), originNanos);
            }
        } catch (AustralisException refusal) {
            LOG.debug("Ignoring a copy for {}: {}", id, refusal.getMessage());
        } catch (UncheckedIOException exception) {
            LOG.warn("Cannot store a copy for {}: {}", id, exception.getMessage());
        }
    }

    /** Closes the store, and deletes its files. */
    void close() {
        store.close();
        environment.storage().delete(directory);
    }
}
