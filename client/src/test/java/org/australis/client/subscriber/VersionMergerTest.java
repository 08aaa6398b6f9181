package org.australis.client.subscriber;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntList;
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
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.AbsentSpan;
import org.australis.dataflow.feed.Feed;
import org.australis.dataflow.feed.Label;
import org.australis.dataflow.feed.Overlay;
import org.australis.dataflow.feed.Segment;
import org.australis.protocol.feed.MissingInput;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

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
        mergeVersion(0, 10, "a", 1);
        assertThat(mergeVersion(5, 15, "bc", 2)).containsExactly(new Span(5, 15));
        assertThat(mergeVersion(8, 12, "d", 3)).containsExactly(new Span(8, 10));
        assertThat(formatVersions())
                .containsExactly("0-5 a[1]", "5-8 a[] bc[2]", "8-10 a[] bc[] d[3]", "10-12 bc[] d[]", "12-15 bc[]");
    }

    @Test
    void versionReplacesExactlyThoseWhoseInputItHas() {
        mergeVersion(0, 10, "ab", 1);
        mergeVersion(0, 10, "c", 2);
        mergeVersion(0, 10, "ad", 3);
        assertThat(mergeVersion(0, 10, "ce", 4)).isEmpty();
        assertThat(mergeVersion(0, 10, "a", 5)).containsExactly(new Span(0, 10));
        assertThat(formatVersions()).containsExactly("0-10 a[5] c[2]");
        mergeVersion(2, 4, "", 6);
        assertThat(formatVersions()).containsExactly("0-2 a[5] c[2]", "2-4 [6]", "4-10 a[] c[]");
    }

    @Test
    void versionThatLacksTheSameInputReplacesNothing() {
        mergeVersion(0, 10, "a", 1);
        mergeVersion(0, 10, "b", 2);

        assertThat(mergeVersion(0, 10, "b", 4)).isEmpty();
        assertThat(formatVersions()).containsExactly("0-10 a[1] b[2]");
    }

    @Test
    void incomparableVersionWithoutOtherRowsIsNotDeliveredAgain() {
        mergeVersion(0, 10, "a", 1, 1);
        assertThat(mergeVersion(0, 10, "b", 1)).isEmpty();
        assertThat(mergeVersion(0, 10, "c", 1, 1, 1)).containsExactly(new Span(0, 10));
    }

    /** Two replicas lack different parts of site a. The value is a count, so the second has less of its input. */
    @Test
    void versionWithLessInputOfTheSameSiteRemovesNoRow() {
        mergePartialVersion("a", 5, 5);
        mergePartialVersion("a", 3, 3);
        assertThat(formatVersions()).containsExactly("0-10 a[5]");
        mergePartialVersion("a", 7, 7);
        assertThat(formatVersions()).containsExactly("0-10 a[7]");
    }

    @Test
    void versionWithFewerAbsentSitesRemovesNoRowOverInputThatItLacks() {
        mergePartialVersion("ab", 5, 1);
        mergePartialVersion("a", 3, 2);
        assertThat(formatVersions()).containsExactly("0-10 a[2] ab[1]");
        mergePartialVersion("a", 5, 3);
        assertThat(formatVersions()).containsExactly("0-10 a[3]");
    }

    /** The value is a count. The first version includes an added site, which the second cannot name. */
    @Test
    void versionThatDoesNotKnowAnAddedSiteRemovesNoRow() {
        mergeLabeledVersion(createLabel("ab", 0, 2), 5);
        mergeLabeledVersion(createLabel("a", 0, 1), 3);

        assertThat(formatVersions()).containsExactly("0-10 a[3] ab[5]");
    }

    /** The first version lacks one stream of site a, and the second both. The value is a count. */
    @Test
    void versionWithFewerStreamsOfTheSameSiteRemovesNoRow() {
        Label wholeSite = createLabel("a", 0, 0);
        AbsentSpan firstStream = new AbsentSpan(0, IntList.of(0, 1), 0, Timestamps.END, 0);
        mergeLabeledVersion(new Label(wholeSite.missing(), List.of(firstStream), 0), 5);
        mergeLabeledVersion(wholeSite, 3);

        assertThat(formatVersions()).containsExactly("0-10 a[5]");
    }

    /** Merges a version of the span 0-10 that lacks its sites from {@code absentFrom} on. */
    private void mergePartialVersion(String absentSites, long absentFrom, int value) {
        mergeLabeledVersion(createLabel(absentSites, absentFrom, 0), value);
    }

    private void mergeLabeledVersion(Label label, int value) {
        merger.mergeSegment(
                Segment.create(0, 10, createSegment(0, 10, "", value).decodeRows(), label), false);
    }

    /** Each site has two streams. */
    private static Label createLabel(String absentSites, long absentFrom, long membershipVersion) {
        List<String> sites = absentSites.chars().mapToObj(Character::toString).toList();
        return sites.isEmpty()
                ? Label.STABLE
                : new Label(
                        List.of(new MissingInput(MissingInput.Cause.ABSENT, "t", "r01", sites, "", 0)),
                        absentSites
                                .chars()
                                .map(site -> 2 * (site - 'a'))
                                .mapToObj(stream -> new AbsentSpan(
                                        0, IntList.of(stream, stream + 2), absentFrom, Timestamps.END, 0))
                                .toList(),
                        membershipVersion);
    }

    @Test
    void monotonicQueryLosesNoRow() {
        merger.mergeSegment(createSegment(0, 10, "ab", 1, 1), true);
        merger.mergeSegment(createSegment(0, 10, "a", 1, 2), true);
        assertThat(formatVersions()).containsExactly("0-10 a[1, 2, 1]");
    }

    private List<Span> mergeVersion(long from, long to, String absentSites, int... values) {
        return merger.mergeSegment(createSegment(from, to, absentSites, values), false);
    }

    private static Segment createSegment(long from, long to, String absentSites, int... values) {
        BatchBuilder rows = new BatchBuilder(SCHEMA, values.length);
        for (int value : values) {
            rows.getColumn(0).appendInt(value);
            rows.endRow(from);
        }
        return Segment.create(from, to, rows.build(), createLabel(absentSites, 0, 0));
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
