package org.australis.ingest.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.australis.catalog.metadata.PartitionId;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireWriter;
import org.australis.ingest.log.EntryLog;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.log.LogGap;
import org.australis.ingest.store.PartitionStore;
import org.australis.protocol.RpcMethod;
import org.australis.protocol.source.LogOutline;

/**
 * The entries that a holder has in a range of indexes.
 *
 * @param isChecked false while the holder's own {@link RestoredLogCheck} runs
 * @param disputedIndexes the ranges that the holder has taken out of use, because it and another one had different entries there
 * @param disputedRowsEnd a time after the rows of every version of those entries that the holder has compared
 * @param commitIndex that of its checkpoint, unless {@code isChecked}
 * @param prefixEndIndex the first index that the holder lacks, or whose term differs from the request's outline
 */
public record EntryChecksums(
        List<Entry> entries,
        boolean isChecked,
        List<Span> disputedIndexes,
        long disputedRowsEnd,
        long commitIndex,
        long prefixEndIndex) {
    /** The answer of a node without a copy. */
    public static final EntryChecksums EMPTY =
            new EntryChecksums(List.of(), false, List.of(), Timestamps.BEGINNING, 0, 1);

    public static final RpcMethod<Request, EntryChecksums> FETCH =
            new RpcMethod<>("ingest_fetch_checksums", Request.class, EntryChecksums.class);

    /** Asks for those entries in {@code [firstIndex, endIndex)} that have the terms of {@code outline}. */
    public record Request(PartitionId id, long firstIndex, long endIndex, LogOutline outline) {}

    /** {@code checksum} covers the streams, the span and the digest of the rows. Only a segment has {@code streamRanges}. */
    public record Entry(long index, long checksum, List<Span> streamRanges, long from, long to, long rowsEnd) {
        static Entry describe(long index, LogEntry entry) {
            WireWriter writer = new WireWriter();
            entry.write(writer);
            CRC32C checksum = new CRC32C();
            checksum.update(writer.toByteArray());
            if (!(entry instanceof LogEntry.Segment segment)) {
                return new Entry(index, checksum.getValue(), List.of(), 0, 0, Timestamps.BEGINNING);
            }
            SpanSet streams = new SpanSet();
            segment.streams().stream().forEach(stream -> streams.add(stream, stream + 1L));
            return new Entry(
                    index, checksum.getValue(), streams.toList(), segment.from(), segment.to(), segment.rowsEnd());
        }

        LongStream listStreams() {
            return streamRanges.stream().flatMapToLong(range -> LongStream.range(range.from(), range.to()));
        }
    }

    /** Answers {@code request} without waiting for the disk. */
    public static CompletableFuture<EntryChecksums> read(PartitionStore store, Request request, boolean isChecked) {
        long commonEndIndex = store.getLogged().getOutline().findCommonIndex(request.outline()) + 1;
        CompletableFuture<List<Entry>> result = new CompletableFuture<>();
        collectEntries(
                store.getLog(),
                request.firstIndex(),
                Math.min(request.endIndex(), commonEndIndex),
                new ArrayList<>(),
                result);
        long prefixEndIndex =
                store.getLog().getGaps().stream().mapToLong(LogGap::firstIndex).reduce(commonEndIndex, Math::min);
        List<Span> disputedIndexes = store.getLog().listDisputedIndexes();
        long disputedRowsEnd = store.getLog().getGaps().stream()
                .filter(gap -> disputedIndexes.stream()
                        .anyMatch(indexes -> indexes.from() < gap.endIndex() && gap.firstIndex() < indexes.to()))
                .mapToLong(LogGap::rowsEnd)
                .reduce(Timestamps.BEGINNING, Math::max);
        return result.thenApply(entries -> new EntryChecksums(
                entries,
                isChecked,
                disputedIndexes,
                disputedRowsEnd,
                store.getCommitted().getLastIndex(),
                prefixEndIndex));
    }

    private static void collectEntries(
            EntryLog log, long firstIndex, long endIndex, List<Entry> entries, CompletableFuture<List<Entry>> result) {
        long heldEndIndex = log.findHeldEnd(endIndex);
        if (heldEndIndex <= firstIndex) {
            result.complete(entries);
            return;
        }
        long chunkStart = log.findChunkStart(heldEndIndex - 1);
        log.readIndex(chunkStart, chunkEntries -> {
            for (long index = Math.max(firstIndex, chunkStart);
                    index < Math.min(endIndex, chunkStart + chunkEntries.size());
                    index++) {
                entries.add(Entry.describe(index, chunkEntries.get((int) (index - chunkStart))));
            }
            collectEntries(log, firstIndex, chunkStart, entries, result);
        });
    }
}
