package org.australis.ingest.log;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.australis.core.AustralisException;
import org.australis.core.io.Storage;
import org.australis.core.storage.FileFormats;
import org.australis.core.storage.RecordFile;
import org.australis.core.wire.WireReader;
import org.australis.protocol.source.LogOutline;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A committed entry in a gap of the log, as the index of its damaged chunk describes it. That is enough to recognize a resend of its rows.
 *
 * @param priorRowsEnd a time after every row of the entries before {@code index}
 */
public record LostSegment(long index, long priorRowsEnd, LogEntry.Segment segment) {
    private static final Logger LOG = LoggerFactory.getLogger(LostSegment.class);
    private static final Pattern FILE_NAME = Pattern.compile("([0-9]{19})" + Pattern.quote(".log.damaged"));

    /** Returns the entries of {@code gaps} that the damaged files of the copy in {@code directory} describe, by ascending index. */
    public static List<LostSegment> readSegments(
            Storage storage, String directory, List<LogGap> gaps, LogOutline committed) {
        return storage.list(directory + "/log").stream()
                .map(FILE_NAME::matcher)
                .filter(Matcher::matches)
                .flatMap(
                        name -> readFile(
                                storage,
                                directory + "/log/" + name.group(),
                                Long.parseLong(name.group(1)),
                                gaps,
                                committed)
                                .stream())
                .sorted(Comparator.comparingLong(LostSegment::index))
                .toList();
    }

    /** Returns the entries of {@code gaps} in a file that was taken out of use. It may be from another log than {@code committed}. */
    private static List<LostSegment> readFile(
            Storage storage, String path, long firstIndex, List<LogGap> gaps, LogOutline committed) {
        try {
            RecordFile file = RecordFile.openForSalvage(storage, path, FileFormats.INGEST_LOG);
            try {
                return readIndex(file, firstIndex, gaps, committed);
            } finally {
                file.close();
            }
        } catch (AustralisException | UncheckedIOException exception) {
            LOG.debug("Cannot read the index of {}: {}", path, exception.getMessage());
            return List.of();
        }
    }

    private static List<LostSegment> readIndex(
            RecordFile file, long firstIndex, List<LogGap> gaps, LogOutline committed) {
        WireReader trailer = Chunk.tryReadTrailer(file);
        if (trailer == null) {
            return List.of();
        }
        trailer.readLong();
        WireReader summary = new WireReader(file.read(trailer.readLong()));
        ChunkSummary.read(summary);
        long termId = ChunkTerms.read(summary).priorId();
        byte[] header = file.tryRead(file.getFirstPosition());
        long rowsEnd = header == null
                ? Long.MAX_VALUE
                : new WireReader(header, header.length - Long.BYTES, Long.BYTES).readLong();
        List<LostSegment> segments = new ArrayList<>();
        long index = firstIndex;
        for (LogEntry entry : Chunk.tryReadIndex(file).values()) {
            termId = ChunkTerms.computeNextId(termId, entry);
            if (entry instanceof LogEntry.Segment segment) {
                for (LogGap gap : gaps) {
                    if (gap.firstIndex() <= index
                            && index < Math.min(gap.endIndex(), committed.lastIndex() + 1)
                            && termId == ChunkTerms.computeId(committed, index)) {
                        segments.add(new LostSegment(index, Math.min(rowsEnd, gap.rowsEnd()), segment));
                    }
                }
                rowsEnd = Math.max(rowsEnd, segment.rowsEnd());
            }
            index++;
        }
        return segments;
    }
}
