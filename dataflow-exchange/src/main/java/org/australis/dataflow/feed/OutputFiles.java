package org.australis.dataflow.feed;

import org.australis.core.io.Storage;
import org.australis.core.storage.FileFormats;
import org.australis.core.storage.RecordFile;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;

/** Examines copies of the files of an output log, outside a node. */
public final class OutputFiles {
    private OutputFiles() {}

    /** Adds the span of each block of {@code file} that a node could read to {@code spans}. {@code path} names it in errors. */
    public static void collectIntactSpans(Storage.File file, String path, SpanSet spans) {
        RecordFile records = RecordFile.openForSalvage(file, path, FileFormats.OUTPUT_LOG);
        BlockFile.scanBlocks(
                records,
                records.getFirstPosition(),
                Timestamps.BEGINNING,
                Timestamps.END,
                (block, _) -> spans.add(block.getFirst().from(), block.getLast().to()));
    }
}
