package org.australis.dataflow.head;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.protocol.feed.AbsentSpans;
import org.australis.protocol.feed.MissingInput;
import org.australis.protocol.feed.MissingInputs;
import org.jspecify.annotations.Nullable;

/**
 * Describes, site by site, which spans the output of one tentative lane lacks. An unchanged label stays the same list, so it is sent
 * and stored once.
 */
final class AbsenceLabeler {
    /** A run that reaches {@code Timestamps.END} is absent from the step itself. */
    private record Key(StreamIndex index, List<StreamSpans.Run> absentRuns, BitSet uncommittedStreams) {}

    private final HeadProgram program;
    private final List<Long> completeUntil;
    private @Nullable Key lastKey;
    private List<MissingInput> lastLabel;
    private long expiry = Timestamps.END;

    /** The lane's initial state lacks no row of a port before that port's entry of {@code completeUntil}. */
    AbsenceLabeler(HeadProgram program, List<Long> completeUntil) {
        this(program, completeUntil, List.of());
    }

    private AbsenceLabeler(HeadProgram program, List<Long> completeUntil, List<MissingInput> lastLabel) {
        this.completeUntil = completeUntil;
        this.program = program;
        this.lastLabel = lastLabel;
    }

    AbsenceLabeler createWithoutLabel() {
        return new AbsenceLabeler(program, completeUntil);
    }

    AbsenceLabeler createFork() {
        return new AbsenceLabeler(program, completeUntil, lastLabel);
    }

    /** Returns the time from which the last label names a site that no longer affects the output. */
    long getExpiry() {
        return expiry;
    }

    /** Returns the label of the next step of {@code lane}, which lacks {@code absentStreams}. It is never empty. */
    List<MissingInput> labelStep(Lane lane, BitSet absentStreams, BitSet uncommittedStreams, StreamIndex index) {
        StreamSpans absences = lane.getAbsences().createCopy();
        absences.addSpan(absentStreams, lane.getCursor(), Timestamps.END);
        Key key = new Key(index, absences.listRuns(Timestamps.BEGINNING, Timestamps.END), uncommittedStreams);
        if (!key.equals(lastKey) || lane.getCursor() >= expiry) {
            lastKey = key;
            lastLabel = createLabel(key, lane.getCursor());
        }
        return lastLabel;
    }

    private List<MissingInput> createLabel(Key key, long from) {
        List<MissingInput> knownSites = new ArrayList<>();
        List<MissingInput> unknownSites = new ArrayList<>();
        Set<List<String>> absentRegions = new HashSet<>();
        expiry = Timestamps.END;
        key.index().getStreamsBySite().forEach((site, streams) -> {
            MissingInput entry = describeAbsence(site, streams, key.absentRuns(), from);
            if (entry != null) {
                (site.name().isEmpty() ? unknownSites : knownSites).add(entry);
                absentRegions.add(List.of(site.table(), site.region()));
            }
        });
        key.index().getStreamsBySite().forEach((site, streams) -> {
            if (streams.intersects(key.uncommittedStreams())
                    && !absentRegions.contains(List.of(site.table(), site.region()))) {
                knownSites.add(createEntry(MissingInput.Cause.UNCOMMITTED, site, from));
            }
        });
        if (knownSites.isEmpty() && unknownSites.isEmpty()) {
            return List.of(keepSince(program.getStage().identity().withSince(from)));
        }
        // An entry with sites would absorb the one for the unknown streams of its region.
        return Stream.concat(MissingInputs.merge(knownSites).stream(), MissingInputs.merge(unknownSites).stream())
                .toList();
    }

    /** Returns null if nothing that {@code streams} lack affects the output from {@code from} on. */
    private @Nullable MissingInput describeAbsence(
            StreamIndex.Site site, BitSet streams, List<StreamSpans.Run> runs, long from) {
        long lookback = program.getLookback(site.port());
        SpanSet times = new SpanSet();
        for (StreamSpans.Run run : runs) {
            if (Timestamps.add(run.to(), lookback) > from && run.streams().intersects(streams)) {
                times.add(run.from(), run.to());
            }
        }
        times.remove(Timestamps.BEGINNING, completeUntil.get(site.port()));
        List<Span> spans = times.toList();
        if (spans.isEmpty()) {
            return null;
        }
        expiry = Math.min(expiry, Timestamps.add(spans.getLast().to(), lookback));
        return createEntry(MissingInput.Cause.ABSENT, site, spans.getFirst().from())
                .withReturned(spans.getLast().to() != Timestamps.END)
                .withSpan(AbsentSpans.createForReader(
                        program.getStage().identity().fragment(), spans, lookback));
    }

    private MissingInput createEntry(MissingInput.Cause cause, StreamIndex.Site site, long since) {
        return keepSince(new MissingInput(
                cause,
                site.table(),
                site.region(),
                site.name().isEmpty() ? List.of() : List.of(site.name()),
                "",
                since));
    }

    /** An entry that continues one of the last label keeps its start, which may be before the lookback. */
    private MissingInput keepSince(MissingInput entry) {
        return entry.withSince(lastLabel.stream()
                .filter(last -> last.cause() == entry.cause()
                        && last.table().equals(entry.table())
                        && last.region().equals(entry.region())
                        && last.sites().containsAll(entry.sites()))
                .mapToLong(MissingInput::since)
                .reduce(entry.since(), Math::min));
    }
}
