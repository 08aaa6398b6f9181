package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Checks where the rows of an {@link AgentFaultScenario} have ended. Each has a unique tag, which is searched for in the
 * bytes of the files, so the check does not depend on the code that recovers a spool.
 */
final class RowAudit {
    private static final Pattern TAG = Pattern.compile("<row-\\d{5}>");

    private final Set<String> validTags = new HashSet<>();
    private final Set<String> requiredTags = new TreeSet<>();
    private int tagCount;

    String createTag(boolean isValid) {
        String tag = "<row-%05d>".formatted(tagCount++);
        if (isValid) {
            validTags.add(tag);
        }
        return tag;
    }

    void requireTags(Collection<String> tags) {
        tags.stream().filter(validTags::contains).forEach(requiredTags::add);
    }

    /**
     * Asserts that each required row is in exactly one place, and any other row in at most one.
     *
     * @param storedTags those of {@code TABLE.rejected.jsonl} and {@code TABLE.abandoned.jsonl}
     * @param loggedTags those of {@code --rejects}
     */
    void assertExactlyOnce(List<String> recordTags, List<String> storedTags, List<String> loggedTags) {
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
    }

    static List<String> findTags(String text) {
        return TAG.matcher(text).results().map(MatchResult::group).toList();
    }

    /** Returns the tags in a file or a directory tree, which an agent may delete concurrently. */
    static List<String> readTags(Path path) throws IOException {
        File[] children = path.toFile().listFiles();
        if (children == null) {
            try {
                return Files.isRegularFile(path)
                        ? findTags(Files.readString(path, StandardCharsets.ISO_8859_1))
                        : List.of();
            } catch (NoSuchFileException _) {
                return List.of();
            }
        }
        List<String> tags = new ArrayList<>();
        for (File child : children) {
            tags.addAll(readTags(child.toPath()));
        }
        return tags;
    }
}
