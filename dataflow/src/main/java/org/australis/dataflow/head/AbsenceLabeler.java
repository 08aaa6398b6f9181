package org.australis.dataflow.head;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.AbsentSpan;
import org.australis.dataflow.feed.Label;
import org.australis.ingest.log.StreamSet;
import org.australis.protocol.feed.MissingInput;
import org.australis.protocol.feed.MissingInputs;
import org.jspecify.annotations.Nullable;

/**
 * Describes which input the output of one tentative lane lacks. An unchanged label stays the same object. The cost of another grows
 * with the number of regions and of changes within the lookback, not with that of streams or sites.
 */
final class AbsenceLabeler {
    /** A run that reaches {@code Timestamps.END} is absent from the step itself. */
    private record Key(
            StreamIndex index,
            List<StreamSpans.Run> absentRuns,
            StreamSet uncommittedStreams,
            Map<StreamIndex.Site, Long> unreadSiteStarts) {}

    private final HeadProgram program;
    private final List<Long> completeUntil;
    private @Nullable Key lastKey;
    private Label lastLabel;
    private long expiry = Timestamps.END;

    /** The lane's initial state lacks no row of a port before that port's entry of {@code completeUntil}. */
    AbsenceLabeler(HeadProgram program, List<Long> completeUntil) {
        this(program, completeUntil, Label.STABLE);
    }

    private AbsenceLabeler(HeadProgram program, List<Long> completeUntil, Label lastLabel) {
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

    /** Returns the time from which the last label names a stream that no longer affects the output. */
    long getExpiry() {
        return expiry;
    }

    /** Returns the label of the next step of {@code lane}, which lacks {@code absentStreams}. It is never stable. */
    Label labelStep(
            Lane lane,
            StreamSet absentStreams,
            StreamSet uncommittedStreams,
            Map<StreamIndex.Site, Long> unreadSiteStarts,
            StreamIndex index) {
        StreamSpans absences = lane.getAbsences().createCopy();
        absences.addSpan(absentStreams, lane.getCursor(), Timestamps.END);
        Key key = new Key(
                index, absences.listRuns(Timestamps.BEGINNING, Timestamps.END), uncommittedStreams, unreadSiteStarts);
        if (!key.equals(lastKey) || lane.getCursor() >= expiry) {
            lastKey = key;
            Label label = createLabel(key, lane.getCursor());
            lastLabel = label.equals(lastLabel) ? lastLabel : label;
        }
        return lastLabel;
    }

    /** Returns the label of the output from {@code from} on, and updates the expiry. */
    private Label createLabel(Key key, long from) {
        StreamIndex index = key.index();
        List<AbsentSpan> spans = new ArrayList<>();
        List<StreamSpans.Run> namedRuns = new ArrayList<>();
        StreamSet namedStreams = new StreamSet();
        expiry = Timestamps.END;
        for (StreamSpans.Run run : joinRunsByStream(key.absentRuns()).reversed()) {
            for (int port = 0; port < completeUntil.size(); port++) {
                StreamSet streams = index.selectPort(port, run.streams());
                long start = Math.max(run.from(), completeUntil.get(port));
                long lookback = program.getLookback(port);
                if (streams.isEmpty() || start >= run.to() || Timestamps.add(run.to(), lookback) <= from) {
                    continue;
                }
                if (!StreamSet.isSubset(streams, namedStreams)) {
                    namedStreams.or(streams);
                    expiry = Math.min(expiry, Timestamps.add(run.to(), lookback));
                }
                namedRuns.add(new StreamSpans.Run(streams, start, run.to()));
                StreamSet knownStreams = index.convertToTable(port, streams);
                if (!knownStreams.isEmpty()) {
                    spans.add(
                            AbsentSpan.create(index.getScan(port), knownStreams.toBitSet(), start, run.to(), lookback));
                }
            }
        }
        return new Label(
                shareEqualElements(describeMissingInput(key, namedStreams, namedRuns, from), lastLabel.missing()),
                shareEqualElements(spans, lastLabel.absentSpans()),
                index.getMembershipVersion());
    }

    /** A feed keeps the label of each tentative segment, and successive labels differ in few elements. */
    private static <T> List<T> shareEqualElements(List<T> elements, List<T> previous) {
        if (elements.equals(previous)) {
            return previous;
        }
        Map<T, T> instances = new HashMap<>();
        previous.forEach(element -> instances.put(element, element));
        return elements.stream()
                .map(element -> instances.getOrDefault(element, element))
                .toList();
    }

    /** Returns the maximal spans of each stream in the order of their ends. Streams with equal spans share a run. */
    private static List<StreamSpans.Run> joinRunsByStream(List<StreamSpans.Run> runs) {
        List<StreamSpans.Run> joined = new ArrayList<>();
        Map<Long, StreamSet> openStreamsByStart = new LinkedHashMap<>();
        StreamSet continued = StreamSet.EMPTY;
        for (int position = 0; position < runs.size(); position++) {
            StreamSpans.Run run = runs.get(position);
            openStreamsByStart.put(run.from(), StreamSet.subtractSet(run.streams(), continued));
            StreamSet next =
                    position + 1 < runs.size() && runs.get(position + 1).from() == run.to()
                            ? runs.get(position + 1).streams()
                            : StreamSet.EMPTY;
            StreamSet ended = StreamSet.subtractSet(run.streams(), next);
            openStreamsByStart.replaceAll((start, streams) -> {
                if (streams.intersects(ended)) {
                    joined.add(new StreamSpans.Run(StreamSet.intersectSets(streams, ended), start, run.to()));
                }
                return StreamSet.subtractSet(streams, ended);
            });
            openStreamsByStart.values().removeIf(StreamSet::isEmpty);
            continued = StreamSet.subtractSet(run.streams(), ended);
        }
        return joined;
    }

    private List<MissingInput> describeMissingInput(
            Key key, StreamSet absentStreams, List<StreamSpans.Run> absentRuns, long from) {
        List<MissingInput> entries = new ArrayList<>();
        for (StreamIndex.Region region : key.index().getRegions()) {
            if (absentStreams.intersects(region.streams())) {
                long since = Timestamps.END;
                for (StreamSpans.Run run : absentRuns) {
                    since = run.from() < since && run.streams().intersects(region.streams()) ? run.from() : since;
                }
                entries.add(describeStreams(MissingInput.Cause.ABSENT, key, region, absentStreams, since));
            } else if (key.uncommittedStreams().intersects(region.streams())) {
                entries.add(
                        describeStreams(MissingInput.Cause.UNCOMMITTED, key, region, key.uncommittedStreams(), from));
            }
        }
        key.unreadSiteStarts()
                .forEach((site, start) -> entries.add(new MissingInput(
                        MissingInput.Cause.ABSENT, site.table(), site.region(), List.of(site.name()), "", start)));
        if (entries.isEmpty()) {
            entries.add(program.getStage().identity().withSince(from));
        }
        entries.replaceAll(this::keepSince);
        return MissingInputs.merge(entries);
    }

    /** Only a committed frontier of {@code region} shows that its partition has no fence that the head has not received. */
    private static MissingInput describeStreams(
            MissingInput.Cause cause, Key key, StreamIndex.Region region, StreamSet streams, long since) {
        StreamSet selected = StreamSet.intersectSets(region.streams(), streams);
        return new MissingInput(
                cause,
                region.table(),
                region.name(),
                selected.equals(region.streams())
                        ? region.siteNames()
                        : key.index().listSiteNames(selected),
                "",
                since,
                key.index().hasUnknownStreams(selected)
                        || StreamSet.isSubset(
                                region.knownStreams(), StreamSet.uniteSets(streams, key.uncommittedStreams())));
    }

    /** An entry that continues one of the last label keeps its start, which may be before the lookback. */
    private MissingInput keepSince(MissingInput entry) {
        for (MissingInput last : lastLabel.missing()) {
            if (last.since() < entry.since()
                    && last.cause() == entry.cause()
                    && last.region().equals(entry.region())
                    && last.table().equals(entry.table())
                    && (last.sites().equals(entry.sites())
                            || !Collections.disjoint(Set.copyOf(last.sites()), entry.sites()))) {
                return entry.withSince(last.since());
            }
        }
        return entry;
    }
}
