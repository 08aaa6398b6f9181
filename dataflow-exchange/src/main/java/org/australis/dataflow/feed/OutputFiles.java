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

    /** Returns the spans that a node could read from {@code file}. */
    public static SpanSet findIntactSpans(Storage.File file, String path) {
        SpanSet spans = new SpanSet();
        RecordFile records = RecordFile.openForSalvage(file, path, FileFormats.OUTPUT_LOG);
        BlockFile.scanBlocks(
                records,
                records.getFirstPosition(),
                Timestamps.BEGINNING,
                Timestamps.END,
                (block, _) -> spans.add(block.getFirst().from(), block.getLast().to()));
        return spans;
    }

    /** Returns whether {@code path} is that of a sealed file, and names more than {@code intactSpans}. No checksum shows a truncation. */
    public static boolean lacksSealedSpan(String path, SpanSet intactSpans) {
        Span sealedSpan = BlockFile.findSealedSpan(path.substring(path.lastIndexOf('/') + 1));
        return sealedSpan != null && !intactSpans.contains(sealedSpan.from(), sealedSpan.to());
    }
}
