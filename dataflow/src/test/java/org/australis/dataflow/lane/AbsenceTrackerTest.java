package org.australis.dataflow.lane;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.australis.core.time.TimeGrid;
import org.australis.core.time.Timestamps;
import org.australis.protocol.feed.AbsentSpans;
import org.australis.protocol.feed.MissingInput;
import org.junit.jupiter.api.Test;

/** The absent spans of a lane's output are the event times that its rows lack, and no others. */
class AbsenceTrackerTest {
    private static final TimeGrid PANES = new TimeGrid(10, 0);

    @Test
    void labelOfALaterSegmentDoesNotApplyToEarlierPanes() {
        AbsenceTracker tracker = new AbsenceTracker("stage", 40);
        tracker.recordStep(List.of(), 0, 30, PANES);

        assertThat(formatSpans(tracker.recordStep(createLabel(0), 30, 40, PANES)))
                .containsExactly("30-");
    }

    @Test
    void absenceCountsOnlyForPanesThatEndInIt() {
        AbsenceTracker tracker = new AbsenceTracker("stage", 40);
        tracker.recordStep(createLabel(Timestamps.BEGINNING), 15, 25, PANES);
        tracker.recordStep(List.of(), 25, 32, PANES);
        tracker.recordStep(createLabel(Timestamps.BEGINNING), 32, 38, PANES);

        assertThat(formatSpans(tracker.recordStep(List.of(), 38, 40, PANES))).containsExactly("10-20");
    }

    @Test
    void stageWithoutLookbackPassesOnTheSpansOfTheCurrentVersion() {
        AbsenceTracker tracker = new AbsenceTracker("stage", 0);
        tracker.recordStep(createLabel(0), 0, 5, TimeGrid.FINEST);

        assertThat(formatSpans(tracker.recordStep(createLabel(3), 5, 8, TimeGrid.FINEST)))
                .containsExactly("3-");
    }

    @Test
    void versionsThatDifferOnlyBeyondTheLookbackDoNotChangeTheLabel() {
        AbsenceTracker tracker = new AbsenceTracker("stage", 0);
        List<MissingInput> label = tracker.recordStep(createLabel(0), 20, 30, TimeGrid.FINEST);

        assertThat(tracker.recordStep(createLabel(3), 30, 40, TimeGrid.FINEST)).isEqualTo(label);
    }

    @Test
    void newestSpansOfARepeatedlyLateSiteStayExact() {
        AbsenceTracker tracker = new AbsenceTracker("stage", 1000);
        List<MissingInput> label = List.of();
        for (long time = 0; time < 400; time += 20) {
            tracker.recordStep(createLabel(time), time, time + 10, PANES);
            label = tracker.recordStep(List.of(), time + 10, time + 20, PANES);
        }

        assertThat(formatSpans(label)).hasSize(8).startsWith("0-250").endsWith("360-370", "380-390");
    }

    @Test
    void unknownStreamsRemainAnEntryBesideTheAbsentSitesOfTheirRegion() {
        MissingInput unknownStreams = new MissingInput(MissingInput.Cause.ABSENT, "t", "r1", List.of(), "", 0);

        assertThat(new AbsenceTracker("", 0)
                        .recordStep(List.of(createLabel(0).getFirst(), unknownStreams), 0, 10, PANES))
                .extracting(MissingInput::sites)
                .containsExactly(List.of("a"), List.of());
    }

    /** Each retained absence is merged at every change, and ends a step when it expires. */
    @Test
    void absencesWhoseSitesWereAbsentAgainAreNotRetained() {
        AbsenceTracker tracker = new AbsenceTracker("", 1000);
        for (int time = 1; time < 256; time++) {
            int siteMask = time;
            List<String> sites = IntStream.range(0, 8)
                    .filter(site -> (siteMask >> site & 1) == 1)
                    .mapToObj(String::valueOf)
                    .toList();
            tracker.recordStep(
                    List.of(new MissingInput(MissingInput.Cause.ABSENT, "t", "r1", sites, "", time)),
                    time,
                    time + 1,
                    TimeGrid.FINEST);
        }
        MissingInput entry =
                tracker.recordStep(List.of(), 256, 257, TimeGrid.FINEST).getFirst();

        assertThat(entry.sites()).hasSize(8);
        assertThat(entry.since()).isEqualTo(1);
        assertThat(tracker.findExpiry(257, 2000, List::of)).isEqualTo(1256);
    }

    /** Returns the label of a scan with {@link #PANES} whose site is absent from {@code absentFrom} on. */
    private static List<MissingInput> createLabel(long absentFrom) {
        return List.of(new MissingInput(MissingInput.Cause.ABSENT, "t", "r1", List.of("a"), "", 0)
                .withSpan(AbsentSpans.createOpenSpan(absentFrom, PANES.width() - 1)));
    }

    private static List<String> formatSpans(List<MissingInput> label) {
        return label.stream()
                .flatMap(entry -> entry.spans().values().stream())
                .flatMap(spans -> spans.parts().stream())
                .map(part -> part.from() + "-" + (part.to() == Timestamps.END ? "" : part.to()))
                .toList();
    }
}
