package org.australis.connectors.ingest;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.australis.connectors.input.RowChunk;
import org.australis.core.batch.Batch;
import org.australis.core.time.Span;

/**
 * Stores the spans that have rows of two inputs, as around a rotation. After a restore, input that has only one of the two
 * must not fill such a span, since the other's rows would be lost.
 */
final class SharedSpans {
    private static final String SUFFIX = "shared-spans.v1";

    /** The span, the hash of the later input's first row, and the streams of the earlier input's rows. A cut line does not match. */
    private static final Pattern LINE = Pattern.compile("(-?\\d+) (-?\\d+) (-?\\d+) (\\S*);");

    private record InputExtent(long firstRowHash, long rowsEnd) {
        boolean endsWithin(Span span) {
            return span.from() < rowsEnd && rowsEnd <= span.to();
        }
    }

    private final StateFiles files;
    private final Map<String, InputExtent> extentsByInput = new HashMap<>();

    SharedSpans(StateFiles files) {
        this.files = files;
    }

    void recordChunk(RowChunk chunk) {
        Batch rows = chunk.getRows();
        Arrays.stream(rows.times(), 0, rows.rowCount())
                .max()
                .ifPresent(time -> extentsByInput.compute(
                        chunk.getInputName(),
                        (_, extent) -> extent == null
                                ? new InputExtent(RepeatedRowFilter.hashFirstRow(rows), time + 1)
                                : new InputExtent(extent.firstRowHash(), Math.max(extent.rowsEnd(), time + 1))));
    }

    /** Stores that this run's only input shares {@code span} with recovered rows of {@code streams}. */
    void storeSpan(Span span, Collection<String> streams) {
        if (extentsByInput.size() == 1) {
            files.appendLines(
                    SUFFIX,
                    List.of(span.from() + " " + span.to() + " "
                            + extentsByInput.values().iterator().next().firstRowHash() + " "
                            + String.join(",", encodeNames(streams)) + ";"));
        }
    }

    /** Returns the spans of which the ended input, which covers {@code streams}, has only one part. */
    List<Span> listIncompleteSpans(Collection<String> streams) {
        List<Span> spans = new ArrayList<>();
        for (String line : files.readLines(SUFFIX)) {
            Matcher fields = LINE.matcher(line);
            if (fields.matches()) {
                Span span = new Span(Long.parseLong(fields.group(1)), Long.parseLong(fields.group(2)));
                long firstRowHash = Long.parseLong(fields.group(3));
                Collection<InputExtent> extents = extentsByInput.values();
                boolean hasLaterPart = extents.stream().anyMatch(extent -> extent.firstRowHash() == firstRowHash);
                boolean hasEarlierPart = extents.stream()
                        .anyMatch(extent -> extent.firstRowHash() != firstRowHash && extent.endsWithin(span));
                boolean isIncomplete = hasLaterPart
                        ? !hasEarlierPart
                        : hasEarlierPart
                                && extents.stream().allMatch(extent -> extent.rowsEnd() <= span.to())
                                && !Collections.disjoint(
                                        encodeNames(streams),
                                        List.of(fields.group(4).split(",", -1)));
                if (isIncomplete) {
                    spans.add(span);
                }
            }
        }
        return spans;
    }

    private static List<String> encodeNames(Collection<String> streams) {
        return streams.stream().map(RunDirectory::encodeName).toList();
    }
}
