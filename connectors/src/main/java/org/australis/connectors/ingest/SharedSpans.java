package org.australis.connectors.ingest;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.australis.connectors.input.RowChunk;
import org.australis.core.batch.Batch;
import org.australis.core.batch.DividedBatchCodec;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Stores the spans that have rows of two inputs, as around a rotation. After a restore, input that has only one of the two
 * must not fill such a span, since the other's rows would be lost. It stores its part instead, for the run that has the other.
 */
final class SharedSpans {
    private static final String SUFFIX = "shared-spans.v1";

    /** The span, the hash of the later input's first row, and the streams of the earlier input's rows. A cut line does not match. */
    private static final Pattern LINE = Pattern.compile("(-?\\d+) (-?\\d+) (-?\\d+) (\\S*);");

    private static final String PART_SUFFIX_END = ".v1.json";

    /** The fields of a {@link #LINE}. */
    record SharedSpan(Span span, long laterRowHash, List<String> encodedStreams) {
        private boolean hasLaterPart(Collection<InputExtent> extents) {
            return extents.stream().anyMatch(extent -> extent.firstRowHash() == laterRowHash);
        }

        private boolean hasEarlierPart(Collection<InputExtent> extents) {
            return extents.stream()
                    .anyMatch(extent -> extent.firstRowHash() != laterRowHash && extent.endsWithin(span));
        }

        private boolean overlapsSpan(SharedSpan other) {
            return span.from() < other.span.to()
                    && other.span.from() < span.to()
                    && !Collections.disjoint(encodedStreams, other.encodedStreams);
        }

        private String formatSuffixStart() {
            return "shared-part." + span.to() + "." + laterRowHash + ".";
        }
    }

    /** The rows that the files of one run have in a shared span. These files cover {@code streams} from {@code inputStart} on. */
    record Part(List<InputExtent> extents, long inputStart, List<String> streams, String encodedRows) {}

    record InputExtent(long firstRowHash, long rowsEnd) {
        boolean endsWithin(Span span) {
            return span.from() < rowsEnd && rowsEnd <= span.to();
        }
    }

    private final StateFiles files;
    private final Map<String, InputExtent> extentsByInput = new HashMap<>();
    private final List<Batch> sharedRows = new ArrayList<>();
    private @Nullable SpanSet sharedTimes;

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

    /** Keeps those of {@code rows} that are in a shared span, for {@link #storePart} and {@link #selectNewRows}. */
    void recordRows(Batch rows) {
        if (sharedTimes == null) {
            sharedTimes = new SpanSet();
            for (SharedSpan shared : readSpans()) {
                sharedTimes.add(shared.span().from(), shared.span().to());
            }
        }
        IntArrayList indexes = new IntArrayList();
        for (int row = 0; row < rows.rowCount(); row++) {
            if (sharedTimes.contains(rows.times()[row], rows.times()[row] + 1)) {
                indexes.add(row);
            }
        }
        if (!indexes.isEmpty()) {
            sharedRows.add(SegmentCutter.selectRows(rows, indexes));
        }
    }

    /** Returns the spans of which the ended input, which covers {@code streams}, has only one part. */
    List<SharedSpan> listIncompleteSpans(Collection<String> streams) {
        Collection<InputExtent> extents = extentsByInput.values();
        return readSpans().stream()
                .filter(shared -> shared.hasLaterPart(extents)
                        ? !shared.hasEarlierPart(extents)
                        : shared.hasEarlierPart(extents)
                                && extents.stream()
                                        .allMatch(extent -> extent.rowsEnd()
                                                <= shared.span().to())
                                && !Collections.disjoint(encodeNames(streams), shared.encodedStreams()))
                .toList();
    }

    /** Stores this input's part of {@code shared}, for the run that has the other. */
    void storePart(SharedSpan shared, long inputStart, List<String> streams) {
        WireWriter writer = new WireWriter();
        DividedBatchCodec.writeBatch(
                writer,
                Batch.concatenate(sharedRows)
                        .slice(shared.span().from(), shared.span().to()));
        files.writeObject(
                formatPartSuffix(shared),
                new Part(
                        List.copyOf(extentsByInput.values()),
                        inputStart,
                        streams,
                        Base64.getEncoder().encodeToString(writer.toByteArray())));
    }

    /** Returns the stored parts that complete {@code shared} and each span that overlaps it, or none if one is still absent. */
    List<Part> readOtherParts(SharedSpan shared) {
        List<SharedSpan> overlappingSpans =
                readSpans().stream().filter(shared::overlapsSpan).toList();
        List<Part> parts = overlappingSpans.stream()
                .flatMap(other -> files.listSuffixes(other.formatSuffixStart()).stream()
                        .filter(suffix -> suffix.endsWith(PART_SUFFIX_END) && !suffix.equals(formatPartSuffix(other))))
                .flatMap(suffix -> files.readObjects(suffix, Part.class).stream())
                .toList();
        List<InputExtent> extents = new ArrayList<>(extentsByInput.values());
        parts.forEach(part -> extents.addAll(part.extents()));
        return overlappingSpans.stream().allMatch(other -> other.hasEarlierPart(extents) && other.hasLaterPart(extents))
                ? parts
                : List.of();
    }

    /** Returns the rows of {@code part} in {@code span}. Each recorded row cancels an equal one, as in the run that first sent the span. */
    Batch selectNewRows(Part part, Span span) {
        RepeatedRowFilter filter = new RepeatedRowFilter();
        sharedRows.forEach(filter::addRecoveredRows);
        Batch rows =
                DividedBatchCodec.readBatch(new WireReader(Base64.getDecoder().decode(part.encodedRows())));
        return filter.removeRepeatedRows(rows.slice(span.from(), span.to()));
    }

    void deleteParts(SharedSpan shared) {
        files.listSuffixes(shared.formatSuffixStart()).forEach(files::deleteCopies);
    }

    private String formatPartSuffix(SharedSpan shared) {
        return shared.formatSuffixStart()
                + extentsByInput.values().stream()
                        .mapToLong(InputExtent::firstRowHash)
                        .sum()
                + PART_SUFFIX_END;
    }

    private List<SharedSpan> readSpans() {
        return files.readLines(SUFFIX).stream()
                .map(LINE::matcher)
                .filter(Matcher::matches)
                .map(fields -> new SharedSpan(
                        new Span(Long.parseLong(fields.group(1)), Long.parseLong(fields.group(2))),
                        Long.parseLong(fields.group(3)),
                        List.of(fields.group(4).split(",", -1))))
                .toList();
    }

    private static List<String> encodeNames(Collection<String> streams) {
        return streams.stream().map(RunDirectory::encodeName).toList();
    }
}
