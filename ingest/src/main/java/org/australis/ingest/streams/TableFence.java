package org.australis.ingest.streams;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.time.Timestamps;

/** The results of one fence in every partition of a table, and the boundaries that they allow. */
public record TableFence(List<StreamMethods.FenceResult> partitions) {
    /** Returns the value of {@code latest} at the fence. */
    public long resolveLatestTime() {
        return SiteTimes.resolveLatest(
                partitions.stream().map(StreamMethods.FenceResult::latest).toList());
    }

    /** Returns the streams of the logs. */
    public List<TableEntry.Stream> listStreams() {
        return streamEntries().map(StreamMethods.FencedStream::definition).toList();
    }

    public List<String> listClosedNames() {
        return streamEntries()
                .filter(StreamMethods.FencedStream::closed)
                .map(stream -> stream.definition().name())
                .toList();
    }

    /**
     * Returns a time that the stable output of a consumer of the selected streams cannot pass until the fence is resolved,
     * or none if they are all closed. One unclosed stream suffices, so a stream that is ahead does not count beside another.
     */
    public OptionalLong findOutputLimit(Predicate<TableEntry.Stream> selection) {
        return streamEntries()
                .filter(stream -> !stream.closed() && selection.test(stream.definition()))
                .mapToLong(StreamMethods.FencedStream::limit)
                .min();
    }

    /** Returns a time after every row of the selected streams. */
    long findRowsEnd(Predicate<TableEntry.Stream> selection) {
        return streamEntries()
                .filter(stream -> selection.test(stream.definition()))
                .mapToLong(StreamMethods.FencedStream::rowsEnd)
                .reduce(Timestamps.BEGINNING, Math::max);
    }

    private Stream<StreamMethods.FencedStream> streamEntries() {
        return partitions.stream().flatMap(partition -> partition.streams().stream());
    }
}
