package org.australis.dataflow.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.protocol.feed.AbsentSpans;
import org.australis.protocol.feed.MissingInput;
import org.australis.protocol.feed.MissingInputs;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

/** A revision gets the stored version's list of missing input only if that list covers the input absent from the revision. */
class RevisionLabelTest {
    private static MissingInput describeSites(String region, String... sites) {
        return new MissingInput(MissingInput.Cause.ABSENT, "t", region, List.of(sites), "", 0);
    }

    private static MissingInput describePartition(int partition) {
        return MissingInput.ofFragment(MissingInput.Cause.ABSENT, "query", 0, partition, 0);
    }

    private static List<List<MissingInput>> listRevisionLabels(List<MissingInput> stored, List<MissingInput> revised) {
        Feed feed =
                new Feed(new SimulatedWorld(1).addProcess("node", "r01").start().storage(), "feed", 0);
        feed.accept(Segment.create(0, 10, Batch.EMPTY, stored), true);
        return feed.labelAsImprovement(Segment.create(0, 10, Batch.EMPTY, revised)).stream()
                .map(Segment::missing)
                .toList();
    }

    @Test
    void keepsTheLabelOfARevisionThatAlsoLacksUnknownStreams() {
        List<MissingInput> revised = List.of(describeSites("r01", "0"), describeSites("r01"));

        assertThat(listRevisionLabels(List.of(describeSites("r01", "0")), revised))
                .containsExactly(revised);
    }

    @Test
    void storedLabelGetsTheAbsentSpansOfTheRevision() {
        MissingInput site = describeSites("r01", "0").withSpan(AbsentSpans.createOpenSpan(-5, 20));
        List<MissingInput> stored = List.of(site.withReturned(true)
                .withSpan(AbsentSpans.createOpenSpan(-9, 20).clipEnd(0)));

        assertThat(listRevisionLabels(stored, List.of(site)))
                .containsExactly(List.of(site), List.of(site.withReturned(true)));
    }

    @Test
    void keepsTheLabelOfARevisionThatLacksAnotherSiteWithinTheLookback() {
        List<MissingInput> revised =
                List.of(describeSites("r12", "23"), describeSites("r12", "22").withReturned(true));
        assertThat(listRevisionLabels(List.of(describeSites("r12", "23")), revised))
                .containsExactly(revised);
    }

    @Test
    void keepsTheLabelOfARevisionThatLacksSitesStoredAsUncommitted() {
        MissingInput remoteSites = describeSites("r01", "0", "1");
        MissingInput localSites = describeSites("r03", "4", "5");
        List<MissingInput> stored = List.of(remoteSites, localSites.withCause(MissingInput.Cause.UNCOMMITTED));
        List<MissingInput> revised = List.of(remoteSites, localSites);
        assertThat(listRevisionLabels(stored, revised)).containsExactly(revised);
    }

    @Test
    void keepsTheLabelOfARevisionThatLacksAnotherFragment() {
        List<MissingInput> revised = List.of(describePartition(0), describePartition(1));
        assertThat(listRevisionLabels(List.of(describePartition(0)), revised)).containsExactly(revised);
    }

    @Test
    void keepsTheLabelOfARevisionThatLacksTheSameFragmentAndAnotherSite() {
        List<MissingInput> stored = List.of(describePartition(0));
        List<MissingInput> revised = List.of(describePartition(0), describeSites("r01", "0"));
        assertThat(listRevisionLabels(stored, revised)).containsExactly(revised);
    }

    @Test
    void appliesAStoredLabelWhoseAbsentFragmentCoversTheSites() {
        List<MissingInput> stored = List.of(describePartition(0).withReturned(true));
        List<MissingInput> revised = List.of(describePartition(0).withReturned(true), describeSites("r01", "0"));
        assertThat(listRevisionLabels(stored, revised)).containsExactly(revised, stored);
    }

    @Test
    void revisionWhoseFragmentHasReturnedWinsWithItsOwnLabel() {
        List<MissingInput> stored = List.of(describePartition(0));
        List<MissingInput> revised = List.of(describePartition(0).withReturned(true), describeSites("r01", "0"));

        assertThat(MissingInputs.coversAbsentInput(stored, revised)).isTrue();
        assertThat(listRevisionLabels(stored, revised)).containsExactly(revised);
    }

    @Test
    void appliesAStoredLabelThatNamesTheSameSitesAsReturned() {
        List<MissingInput> stored = List.of(describeSites("r01", "0").withReturned(true));
        List<MissingInput> revised = List.of(describeSites("r01", "0"));
        assertThat(listRevisionLabels(stored, revised)).containsExactly(revised, stored);
    }
}
