package org.australis.ingest.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;
import org.australis.catalog.metadata.PartitionId;
import org.australis.core.wire.WireWriter;
import org.australis.ingest.log.EntryLog;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.store.PartitionStore;
import org.australis.protocol.RpcMethod;
import org.australis.protocol.source.LogOutline;

/**
 * The entries that a holder has in a range of indexes.
 *
 * @param isChecked false while the holder's own {@link RestoredLogCheck} runs
 */
public record EntryChecksums(List<Entry> entries, boolean isChecked) {
    public static final RpcMethod<Request, EntryChecksums> FETCH =
            new RpcMethod<>("ingest_fetch_checksums", Request.class, EntryChecksums.class);

    /** Asks for those entries in {@code [firstIndex, endIndex)} that have the terms of {@code outline}. */
    public record Request(PartitionId id, long firstIndex, long endIndex, LogOutline outline) {}

    /** {@code checksum} covers the streams, the span and the digest of the rows. */
    public record Entry(long index, long checksum, int rowCount) {
        static Entry describe(long index, LogEntry entry) {
            WireWriter writer = new WireWriter();
            entry.write(writer);
            CRC32C checksum = new CRC32C();
            checksum.update(writer.toByteArray());
            return new Entry(
                    index, checksum.getValue(), entry instanceof LogEntry.Segment segment ? segment.rowCount() : 0);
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
        return result.thenApply(entries -> new EntryChecksums(entries, isChecked));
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
