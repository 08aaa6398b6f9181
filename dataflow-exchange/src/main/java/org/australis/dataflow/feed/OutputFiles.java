package org.australis.dataflow.feed;

import org.australis.core.io.Storage;
import org.australis.core.storage.FileFormats;
import org.australis.core.storage.RecordFile;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;

/** Examines copies of the files of an output log, outside a node. */
public final class OutputFiles {
    private OutputFiles() {}

    /** Adds the spans that a node could read from {@code file} to {@code spans}. One that {@code isIntact} and is sealed is not read. */
    public static void collectIntactSpans(Storage.File file, String path, boolean isIntact, SpanSet spans) {
        Span sealedSpan = BlockFile.findSealedSpan(path.substring(path.lastIndexOf('/') + 1));
        if (isIntact && sealedSpan != null && file.size() > 0) {
            spans.add(sealedSpan.from(), sealedSpan.to());
            return;
        }
        RecordFile records = RecordFile.openForSalvage(file, path, FileFormats.OUTPUT_LOG);
        BlockFile.scanBlocks(
                records,
                records.getFirstPosition(),
                Timestamps.BEGINNING,
                Timestamps.END,
                (block, _) -> spans.add(block.getFirst().from(), block.getLast().to()));
    }
}
