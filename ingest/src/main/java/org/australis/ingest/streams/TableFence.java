package org.australis.ingest.streams;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.time.Timestamps;

/** The results of one fence in some or all partitions of a table, and the boundaries that they allow. */
public final class TableFence {
    private final Map<String, StreamMethods.FenceResult> resultsByRegion = new TreeMap<>();
    private final Map<TableEntry.Stream, StreamMethods.FencedStream> loggedStreams = new LinkedHashMap<>();

    TableFence(List<StreamMethods.FenceResult> results) {
        for (StreamMethods.FenceResult result : results) {
            resultsByRegion.put(result.region(), result);
            result.streams().forEach(stream -> loggedStreams.put(stream.definition(), stream));
        }
    }

    /** Returns the value of {@code latest} at the fence. */
    long resolveLatestTime() {
        return SiteTimes.resolveLatest(resultsByRegion.values().stream()
                .map(StreamMethods.FenceResult::latest)
                .toList());
    }

    /**
     * Returns a time that the stable output of a consumer of {@code streams} cannot pass until the fence is resolved, or
     * none if those in the fenced partitions are all closed. One unclosed stream suffices, so a stream that is ahead does
     * not count beside another.
     */
    OptionalLong findOutputLimit(List<TableEntry.Stream> streams) {
        return selectFencedStreams(streams)
                .filter(stream -> !stream.closed())
                .mapToLong(StreamMethods.FencedStream::limit)
                .min();
    }

    boolean coversStreams(List<TableEntry.Stream> streams) {
        return streams.stream().allMatch(stream -> resultsByRegion.containsKey(stream.region()));
    }

    /** Returns a time at or after every finite boundary that a consumer of the closed {@code streams} can have read. */
    long findLastBoundary(List<TableEntry.Stream> streams) {
        return selectFencedStreams(streams)
                .mapToLong(StreamMethods.FencedStream::limit)
                .reduce(Timestamps.BEGINNING, Math::max);
    }

    /** Returns a time after every row that {@code streams} have in the fenced partitions. */
    long findRowsEnd(List<TableEntry.Stream> streams) {
        return selectFencedStreams(streams)
                .mapToLong(StreamMethods.FencedStream::rowsEnd)
                .reduce(Timestamps.BEGINNING, Math::max);
    }

    List<TableEntry.Stream> listStreamsWithRows() {
        return loggedStreams.values().stream()
                .filter(stream -> stream.rowsEnd() != Timestamps.BEGINNING)
                .map(StreamMethods.FencedStream::definition)
                .toList();
    }

    /** Returns whether {@code time}, or all input of some partition, is far ahead of the clock. */
    boolean isImplausible(long time) {
        return isAheadOfClock(time)
                || resultsByRegion.values().stream()
                        .anyMatch(result -> result.latest().isAllImplausible());
    }

    boolean isAheadOfClock(long time) {
        return resultsByRegion.values().stream()
                .anyMatch(
                        result -> SiteTimes.isImplausible(time, result.latest().clockTime()));
    }

    /** A stream that the catalog lists but its log does not have yet is unclosed and at its start. */
    private Stream<StreamMethods.FencedStream> selectFencedStreams(List<TableEntry.Stream> streams) {
        return streams.stream()
                .flatMap(stream -> Stream.ofNullable(resultsByRegion.get(stream.region()))
                        .map(result -> loggedStreams.getOrDefault(
                                stream,
                                new StreamMethods.FencedStream(
                                        stream,
                                        false,
                                        Math.max(result.time(), stream.start()),
                                        Timestamps.BEGINNING))));
    }
}
