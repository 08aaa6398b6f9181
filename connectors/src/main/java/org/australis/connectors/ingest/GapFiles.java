package org.australis.connectors.ingest;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.australis.core.time.Span;
import org.jspecify.annotations.Nullable;

/**
 * Selects the ID of {@code TABLE.gap.ID.jsonl} for each stream's gap. The choice is stored before the first row, so every run that is
 * within the same gap continues that file, whichever streams it has, and adds no row twice.
 */
final class GapFiles {
    /** Each line has the ID of a file, the start of a gap, its stream and a semicolon, which a crash may have cut off. */
    private static final String INDEX_SUFFIX = "gap-files.v1";

    private record StreamGap(long from, String stream) {
        String formatKey() {
            return from + " " + RunDirectory.encodeName(stream) + ";";
        }
    }

    private final StateFiles stateFiles;
    private final long tableCreationTime;
    /** The gaps of the last step that has had any. */
    private final Map<String, StreamGap> gapsByStream = new TreeMap<>();

    private final Map<StreamGap, String> storedIds = new HashMap<>();
    private final Map<StreamGap, Optional<String>> earlierIds = new HashMap<>();
    private @Nullable Long lastGapEnd;
    /** The file of the streams that have none yet. */
    private @Nullable String currentId;

    GapFiles(StateFiles stateFiles, long tableCreationTime) {
        this.stateFiles = stateFiles;
        this.tableCreationTime = tableCreationTime;
    }

    /** A file with the rows of two gaps would fill both when it is used for one, so a later gap gets another. */
    void recordGaps(Map<SegmentCutter.Gap, List<String>> streamsByGap) {
        List<Span> spans =
                streamsByGap.keySet().stream().map(SegmentCutter.Gap::span).toList();
        if (lastGapEnd != null && spans.stream().mapToLong(Span::from).min().orElseThrow() > lastGapEnd) {
            currentId = null;
            storedIds.clear();
        }
        lastGapEnd = spans.stream().mapToLong(Span::to).max().orElseThrow();
        gapsByStream.clear();
        streamsByGap.forEach((gap, streams) -> streams.forEach(
                stream -> gapsByStream.put(stream, new StreamGap(gap.span().from(), stream))));
    }

    /** Makes the files of the recorded gaps durable. Call it before their rows are stored. */
    void storeIds() {
        List<StreamGap> newGaps = gapsByStream.values().stream()
                .filter(gap -> !storedIds.containsKey(gap))
                .toList();
        if (newGaps.isEmpty()) {
            return;
        }
        Map<String, String> idsByKey = readIndex();
        List<StreamGap> unlistedGaps = newGaps.stream()
                .filter(gap -> !idsByKey.containsKey(gap.formatKey()))
                .toList();
        String id = Stream.concat(
                        Stream.ofNullable(currentId),
                        newGaps.stream()
                                .map(gap -> idsByKey.get(gap.formatKey()))
                                .filter(Objects::nonNull))
                .findFirst()
                .filter(candidate -> !hasGapOfAnyStream(idsByKey, candidate, unlistedGaps))
                .orElseGet(() -> StateFiles.computeDigest(tableCreationTime + " "
                                + unlistedGaps.getFirst().formatKey())
                        .toString());
        stateFiles.appendLines(
                INDEX_SUFFIX,
                unlistedGaps.stream().map(gap -> id + " " + gap.formatKey()).toList());
        currentId = id;
        newGaps.forEach(gap -> storedIds.put(gap, idsByKey.getOrDefault(gap.formatKey(), id)));
    }

    /** Returns the file of a gap that an earlier run has begun at {@code from}, or null. */
    @Nullable
    String findEarlierId(String stream, long from) {
        return earlierIds
                .computeIfAbsent(
                        new StreamGap(from, stream),
                        gap -> Optional.ofNullable(readIndex().get(gap.formatKey())))
                .orElse(null);
    }

    /** Returns whether the file {@code id} has a gap of a stream of {@code gaps}. Another stream's gap may have lasted through both. */
    private static boolean hasGapOfAnyStream(Map<String, String> idsByKey, String id, List<StreamGap> gaps) {
        Set<String> streamParts =
                gaps.stream().map(gap -> removeStart(gap.formatKey())).collect(Collectors.toSet());
        return idsByKey.entrySet().stream()
                .anyMatch(entry -> entry.getValue().equals(id) && streamParts.contains(removeStart(entry.getKey())));
    }

    private static String removeStart(String key) {
        return key.substring(key.indexOf(' ') + 1);
    }

    private Map<String, String> readIndex() {
        Map<String, String> idsByKey = new HashMap<>();
        stateFiles.readLines(INDEX_SUFFIX).stream()
                .map(line -> line.split(" ", 2))
                .filter(fields -> fields.length == 2)
                .forEach(fields -> idsByKey.put(fields[1], fields[0]));
        return idsByKey;
    }

    /** Rows of an older hole go to the file of the last gap, or else of {@code inputId}. */
    String selectId(String stream, @Nullable String inputId) {
        String id = gapsByStream.containsKey(stream) ? storedIds.get(gapsByStream.get(stream)) : currentId;
        if (id == null) {
            id = Objects.requireNonNullElseGet(inputId, RunDirectory::createUniqueName);
            currentId = id;
        }
        return id;
    }
}
