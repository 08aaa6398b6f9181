package org.australis.client.subscriber;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.io.Storage;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.time.Span;
import org.australis.dataflow.feed.Feed;
import org.australis.dataflow.feed.Overlay;
import org.australis.dataflow.feed.Segment;
import org.australis.protocol.feed.AbsentSpans;
import org.australis.protocol.feed.MissingInput;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A segment is written as its span, its absent sites as letters, and the values of its rows, which are at its start. */
class VersionMergerTest {
    private static final Schema SCHEMA = Schema.of(new Field("value", DataType.INT));

    private final Storage storage =
            new SimulatedWorld(1).addProcess("client", "r01").start().storage();
    private final Feed feed = new Feed(storage, "feed", 0);
    /** Blocks of one byte make each overlay spill all but its newest rows. */
    private final VersionMerger merger = new VersionMerger(feed, index -> new Overlay(storage, "version-" + index, 1));

    @Test
    void incomparableVersionsAreKeptWhereTheyOverlap() {
        mergeRevision(0, 10, "a", 1);
        assertThat(mergeRevision(5, 15, "bc", 2)).containsExactly(new Span(5, 15));
        assertThat(mergeRevision(8, 12, "d", 3)).containsExactly(new Span(8, 10));
        assertThat(formatVersions())
                .containsExactly("0-5 a[1]", "5-8 a[] bc[2]", "8-10 a[] bc[] d[3]", "10-12 bc[] d[]", "12-15 bc[]");
    }

    @Test
    void versionReplacesExactlyThoseWhoseInputItHas() {
        mergeRevision(0, 10, "ab", 1);
        mergeRevision(0, 10, "c", 2);
        mergeRevision(0, 10, "ad", 3);
        assertThat(mergeRevision(0, 10, "ce", 4)).isEmpty();
        assertThat(mergeRevision(0, 10, "a", 5)).containsExactly(new Span(0, 10));
        assertThat(formatVersions()).containsExactly("0-10 a[5] c[2]");
        mergeRevision(2, 4, "", 6);
        assertThat(formatVersions()).containsExactly("0-2 a[5] c[2]", "2-4 [6]", "4-10 a[] c[]");
    }

    @Test
    void onlyARevisionReplacesAVersionThatLacksTheSameInput() {
        mergeRevision(0, 10, "a", 1);
        mergeRevision(0, 10, "b", 2);
        assertThat(merger.mergeSegment(createSegment(0, 10, "b", 3), false, false))
                .isEmpty();
        assertThat(mergeRevision(0, 10, "b", 2)).isEmpty();
        assertThat(mergeRevision(0, 10, "b", 4)).containsExactly(new Span(0, 10));
        assertThat(formatVersions()).containsExactly("0-10 a[1] b[4]");
    }

    @Test
    void incomparableVersionWithoutOtherRowsIsNotDeliveredAgain() {
        mergeRevision(0, 10, "a", 1, 1);
        assertThat(mergeRevision(0, 10, "b", 1)).isEmpty();
        assertThat(mergeRevision(0, 10, "c", 1, 1, 1)).containsExactly(new Span(0, 10));
    }

    /** Two replicas lack different parts of site a. The value is a count, so the second has less of its input. */
    @Test
    void versionWithLessInputOfTheSameSiteRemovesNoRow() {
        mergePartialRevision("a", 5, 5);
        mergePartialRevision("a", 3, 3);
        assertThat(formatVersions()).containsExactly("0-10 a[5]");
        mergePartialRevision("a", 7, 7);
        assertThat(formatVersions()).containsExactly("0-10 a[7]");
    }

    @Test
    void versionWithFewerAbsentSitesRemovesNoRowOverInputThatItLacks() {
        mergePartialRevision("ab", 5, 1);
        mergePartialRevision("a", 3, 2);
        assertThat(formatVersions()).containsExactly("0-10 a[2] ab[1]");
        mergePartialRevision("a", 5, 3);
        assertThat(formatVersions()).containsExactly("0-10 a[3]");
    }

    /** Beyond a fence, both replicas name only unknown streams. The value is a count, and the first includes the added site. */
    @Test
    void versionThatDoesNotKnowAnAddedSiteRemovesNoRow() {
        List<MissingInput> unknownStreams =
                List.of(new MissingInput(MissingInput.Cause.ABSENT, "t", "r01", List.of(), "", 0));
        for (int count : List.of(5, 3)) {
            merger.mergeSegment(
                    Segment.create(0, 10, createSegment(0, 10, "", count).decodeRows(), unknownStreams), true, false);
        }

        assertThat(formatVersions().getFirst()).contains("[5]");
    }

    /** The first version lacks one stream of site a, and the second all of them. Their labels are equal, and the value is a count. */
    @Test
    @ExpectedToFail(value = "K12", withExceptions = AssertionError.class)
    void versionWithFewerStreamsOfTheSameSiteRemovesNoRow() {
        mergePartialRevision("a", 0, 5);
        mergePartialRevision("a", 0, 3);

        assertThat(formatVersions().getFirst()).contains("[5]");
    }

    /** Merges a version of the span 0-10 that lacks its sites from {@code absentFrom} on. */
    private void mergePartialRevision(String absentSites, long absentFrom, int value) {
        Segment segment = createSegment(0, 10, absentSites, value);
        MissingInput missing = segment.missing().getFirst().withSpan(AbsentSpans.createOpenSpan(absentFrom, 0));
        merger.mergeSegment(Segment.create(0, 10, segment.decodeRows(), List.of(missing)), true, false);
    }

    @Test
    void monotonicQueryLosesNoRow() {
        merger.mergeSegment(createSegment(0, 10, "ab", 1, 1), false, true);
        merger.mergeSegment(createSegment(0, 10, "a", 1, 2), false, true);
        merger.mergeSegment(createSegment(0, 10, "ac", 3), false, true);
        assertThat(formatVersions()).containsExactly("0-10 a[1, 2, 1, 3]");
    }

    private List<Span> mergeRevision(long from, long to, String absentSites, int... values) {
        return merger.mergeSegment(createSegment(from, to, absentSites, values), true, false);
    }

    private static Segment createSegment(long from, long to, String absentSites, int... values) {
        BatchBuilder rows = new BatchBuilder(SCHEMA, values.length);
        for (int value : values) {
            rows.getColumn(0).appendInt(value);
            rows.endRow(from);
        }
        List<String> sites = absentSites.chars().mapToObj(Character::toString).toList();
        MissingInput missing = new MissingInput(MissingInput.Cause.ABSENT, "t", "r01", sites, "", 0);
        return Segment.create(from, to, rows.build(), sites.isEmpty() ? List.of() : List.of(missing));
    }

    private List<String> formatVersions() {
        return merger.readVersions(0, 100).stream()
                .map(versions ->
                        versions.getFirst().from() + "-" + versions.getFirst().to() + " "
                                + versions.stream()
                                        .map(VersionMergerTest::formatVersion)
                                        .collect(Collectors.joining(" ")))
                .toList();
    }

    private static String formatVersion(Segment version) {
        Batch rows = version.decodeRows();
        return version.missing().stream()
                        .flatMap(entry -> entry.sites().stream())
                        .collect(Collectors.joining())
                + IntStream.range(0, rows.rowCount())
                        .mapToObj(row -> rows.getInts(0)[row])
                        .toList();
    }
}
