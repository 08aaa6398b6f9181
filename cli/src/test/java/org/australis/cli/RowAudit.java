package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.ClusterStatus.StreamStatus;

/**
 * Checks where the rows of an {@link AgentFaultScenario} have ended. Each has a unique tag, which is searched for in the
 * bytes of the files, so the check does not depend on the code that recovers a spool.
 */
final class RowAudit {
    private static final Pattern TAG = Pattern.compile("<row-\\d{5}>");

    private record Row(String stream, long time) {}

    private final Map<String, Row> rowsByTag = new TreeMap<>();
    private final Set<String> validTags = new HashSet<>();
    private final Set<String> requiredTags = new TreeSet<>();
    private final Set<String> timelyTags = new TreeSet<>();
    private int tagCount;
    private boolean hasEnded;

    String createTag(boolean isValid, String stream, Instant time) {
        String tag = "<row-%05d>".formatted(tagCount++);
        if (!hasEnded) {
            rowsByTag.put(tag, new Row(stream, Timestamps.fromInstant(time)));
        }
        if (isValid) {
            validTags.add(tag);
        }
        return tag;
    }

    /** A row that was already late when it was written has no span that could be left open. It is still required if an agent gets it. */
    void excludeLateRows(List<String> tags, Instant boundary) {
        tags.forEach(tag -> rowsByTag.computeIfPresent(
                tag, (_, row) -> row.time() < Timestamps.fromInstant(boundary) ? null : row));
    }

    boolean wasWrittenLate(String tag) {
        return !rowsByTag.containsKey(tag);
    }

    /** Later rows only advance the boundary. The last of them are unread when the streams are closed. */
    void endRequiredRows() {
        hasEnded = true;
    }

    /** Requires rows in the record or a file, even if their span is a hole or abandoned. */
    void requireTags(Collection<String> tags) {
        tags.stream().filter(validTags::contains).forEach(requiredTags::add);
    }

    /**
     * Asserts that each row is exactly once in the record or a file, or else is not required and is in a span that {@code statuses} name.
     *
     * @param storedTags those of the files of rejected rows, abandoned rows and gaps
     * @param loggedTags those of {@code --rejects}
     */
    void assertExactlyOnce(
            List<String> recordTags, List<String> storedTags, List<String> loggedTags, List<StreamStatus> statuses) {
        assertThat(recordTags).as("the record").isNotEmpty().isSubsetOf(validTags);
        List<String> tags = new ArrayList<>(recordTags);
        tags.addAll(storedTags);
        tags.addAll(loggedTags);
        Set<String> seenTags = new HashSet<>();
        assertThat(tags.stream().filter(tag -> !seenTags.add(tag)).toList())
                .as("duplicated rows")
                .isEmpty();
        assertThat(requiredTags)
                .isNotEmpty()
                .filteredOn(tag -> !seenTags.contains(tag))
                .as("lost rows")
                .isEmpty();
        assertThat(rowsByTag.keySet())
                .isNotEmpty()
                .filteredOn(tag -> !seenTags.contains(tag) && !isInNamedSpan(rowsByTag.get(tag), statuses))
                .as("rows of spans that were declared complete")
                .isEmpty();
    }

    /** Requires that no agent rejects these rows as late, unless they were when they were written. */
    void requireTimelyTags(List<String> tags) {
        tags.stream().filter(tag -> !wasWrittenLate(tag)).forEach(timelyTags::add);
    }

    void assertNoneIsLate(String rejections) {
        assertThat(rejections.lines().filter(line -> line.contains("the row is late")))
                .as("rows that were written in time")
                .noneMatch(line -> findTags(line).stream().anyMatch(timelyTags::contains));
    }

    /** A row of a gap file can enter the record only while its span is not declared complete. */
    void assertInNamedSpans(List<String> gapTags, List<StreamStatus> statuses) {
        assertThat(gapTags)
                .as("rows of gap files")
                .allMatch(tag -> !rowsByTag.containsKey(tag) || isInNamedSpan(rowsByTag.get(tag), statuses));
    }

    boolean hasRequiredRowInHole(StreamStatus status, List<String> fileTags) {
        SpanSet committedSpans = status.computeCommittedSpans();
        return requiredTags.stream()
                .filter(tag -> rowsByTag.containsKey(tag) && !fileTags.contains(tag))
                .map(rowsByTag::get)
                .anyMatch(row ->
                        row.stream().equals(status.name()) && !committedSpans.contains(row.time(), row.time() + 1));
    }

    private static boolean isInNamedSpan(Row row, List<StreamStatus> statuses) {
        return statuses.stream()
                .filter(status -> status.name().equals(row.stream()))
                .flatMap(status -> Stream.concat(status.listHoles().stream(), status.abandonedSpans().stream()))
                .anyMatch(span -> span.from() <= row.time() && row.time() < span.to());
    }

    static List<String> findTags(String text) {
        return TAG.matcher(text).results().map(MatchResult::group).toList();
    }

    static List<String> readTags(Path path) throws IOException {
        return findTags(readText(path));
    }

    /** Returns the bytes of a file or a directory tree, which an agent may delete concurrently. */
    static String readText(Path path) throws IOException {
        File[] children = path.toFile().listFiles();
        if (children == null) {
            try {
                return Files.isRegularFile(path) ? Files.readString(path, StandardCharsets.ISO_8859_1) : "";
            } catch (NoSuchFileException _) {
                return "";
            }
        }
        StringBuilder text = new StringBuilder();
        for (File child : children) {
            text.append(readText(child.toPath()));
        }
        return text.toString();
    }
}
