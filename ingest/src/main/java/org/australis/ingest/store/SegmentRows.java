package org.australis.ingest.store;

import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchRanges;
import org.australis.ingest.log.EncodedEntry;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.state.StreamSpan;

/**
 * A segment with its rows.
 *
 * @param encoded the entry of {@code segment}
 */
public record SegmentRows(LogEntry.Segment segment, BatchRanges rows, EncodedEntry encoded) {
    public static SegmentRows encode(LogEntry.Segment segment, Batch rows) {
        return encode(segment, BatchRanges.wrapBatch(rows));
    }

    public static SegmentRows encode(LogEntry.Segment segment, BatchRanges rows) {
        return new SegmentRows(segment, rows, EncodedEntry.encode(segment, rows.encodeRows()));
    }

    /** Decodes an entry, which must be a segment. */
    public static SegmentRows decode(EncodedEntry encoded) {
        return new SegmentRows((LogEntry.Segment) encoded.entry(), encoded.decodeRows(), encoded);
    }

    /** Returns this segment as a release with {@code digestVersion} would have logged it. */
    public SegmentRows withDigestVersion(int digestVersion) {
        if (segment.rowCount() == 0 || segment.digestVersion() == digestVersion) {
            return this;
        }
        return encode(
                LogEntry.Segment.describe(
                                segment.streams(),
                                segment.from(),
                                segment.to(),
                                rows,
                                segment.schemaVersion(),
                                digestVersion)
                        .inheritAttributes(segment),
                rows);
    }

    /** Returns the segment that consists of one part of this one. */
    public SegmentRows cut(StreamSpan part, StreamColumns columns) {
        if (part.equalsExtentOf(segment)) {
            return this;
        }
        if (segment.abandoned()) {
            return encode(
                    LogEntry.Segment.createEmpty(part.streams(), part.from(), part.to(), true)
                            .inheritAttributes(segment),
                    Batch.EMPTY);
        }
        BatchRanges partRows = rows.mapRanges((range, _) -> columns.selectRows(segment, range, part));
        return encode(
                LogEntry.Segment.describe(part.streams(), part.from(), part.to(), partRows, segment.schemaVersion())
                        .inheritAttributes(segment),
                partRows);
    }
}
