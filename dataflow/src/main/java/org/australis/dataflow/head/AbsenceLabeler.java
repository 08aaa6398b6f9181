package org.australis.dataflow.head;

import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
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
    private record Key(
            StreamIndex index,
            List<StreamSpans.Run> absentRuns,
            BitSet uncommittedStreams,
            Map<StreamIndex.Site, Long> unreadSiteStarts) {}

    /** Several scans may read one site. */
    private record TableSite(String table, String region, String name) {}

    private record Absence(AbsentSpans spans, long since, boolean hasReturned) {
        Absence unite(Absence other) {
            return new Absence(
                    spans.extendOver(other.spans), Math.min(since, other.since), hasReturned && other.hasReturned);
        }
    }

    /** What the sites of one entry of a label have in common. */
    private record EntryKey(
            MissingInput.Cause cause, String table, String region, boolean isUnknown, boolean hasReturned) {}

    private static final class SiteGroup {
        private final Map<String, AbsentSpans> spansBySite = new TreeMap<>(MissingInputs.SITE_ORDER);
        private long since = Timestamps.END;

        void addSite(String name, AbsentSpans spans, long siteSince) {
            since = Math.min(since, siteSince);
            if (!name.isEmpty()) {
                spansBySite.put(name, spans);
            }
        }

        MissingInput toEntry(EntryKey key) {
            MissingInput entry = new MissingInput(
                    key.cause(),
                    key.table(),
                    key.region(),
                    List.copyOf(spansBySite.keySet()),
                    "",
                    since,
                    key.hasReturned());
            return key.cause() == MissingInput.Cause.ABSENT ? entry.withComputedSpans(spansBySite::get) : entry;
        }
    }

    private static final Comparator<EntryKey> ENTRY_ORDER = Comparator.comparing(EntryKey::isUnknown)
            .thenComparing(EntryKey::cause)
            .thenComparing(EntryKey::table)
            .thenComparing(EntryKey::region)
            .thenComparing(EntryKey::hasReturned);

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
    List<MissingInput> labelStep(
            Lane lane,
            BitSet absentStreams,
            BitSet uncommittedStreams,
            Map<StreamIndex.Site, Long> unreadSiteStarts,
            StreamIndex index) {
        StreamSpans absences = lane.getAbsences().createCopy();
        absences.addSpan(absentStreams, lane.getCursor(), Timestamps.END);
        Key key = new Key(
                index, absences.listRuns(Timestamps.BEGINNING, Timestamps.END), uncommittedStreams, unreadSiteStarts);
        if (!key.equals(lastKey) || lane.getCursor() >= expiry) {
            lastKey = key;
            lastLabel = createLabel(key, lane.getCursor());
        }
        return lastLabel;
    }

    private List<MissingInput> createLabel(Key key, long from) {
        Map<EntryKey, SiteGroup> groups = new TreeMap<>(ENTRY_ORDER);
        collectAbsences(key, from)
                .forEach((site, absence) -> groups.computeIfAbsent(
                                new EntryKey(
                                        MissingInput.Cause.ABSENT,
                                        site.table(),
                                        site.region(),
                                        site.name().isEmpty(),
                                        absence.hasReturned()),
                                _ -> new SiteGroup())
                        .addSite(site.name(), absence.spans(), absence.since()));
        Set<List<String>> absentRegions = groups.keySet().stream()
                .map(entry -> List.of(entry.table(), entry.region()))
                .collect(Collectors.toSet());
        key.index().listSites(key.uncommittedStreams()).stream()
                .filter(site -> !absentRegions.contains(List.of(site.table(), site.region())))
                .forEach(site -> groups.computeIfAbsent(
                                new EntryKey(MissingInput.Cause.UNCOMMITTED, site.table(), site.region(), false, false),
                                _ -> new SiteGroup())
                        .addSite(site.name(), AbsentSpans.EMPTY, from));
        if (groups.isEmpty()) {
            return List.of(keepSince(program.getStage().identity().withSince(from)));
        }
        return groups.entrySet().stream()
                .map(group -> keepSince(group.getValue().toEntry(group.getKey())))
                .toList();
    }

    /** Returns the absences that affect the output from {@code from} on, and updates the expiry. */
    private Map<TableSite, Absence> collectAbsences(Key key, long from) {
        Map<StreamIndex.Site, SpanSet> timesBySite = new LinkedHashMap<>();
        for (StreamSpans.Run run : key.absentRuns()) {
            key.index().listSites(run.streams()).forEach(site -> {
                long start = Math.max(run.from(), completeUntil.get(site.port()));
                if (start < run.to() && Timestamps.add(run.to(), program.getLookback(site.port())) > from) {
                    timesBySite.computeIfAbsent(site, _ -> new SpanSet()).add(start, run.to());
                }
            });
        }
        key.unreadSiteStarts()
                .forEach((site, start) ->
                        timesBySite.computeIfAbsent(site, _ -> new SpanSet()).add(start, Timestamps.END));
        expiry = Timestamps.END;
        Map<TableSite, Absence> absences = new LinkedHashMap<>();
        timesBySite.forEach((site, times) -> {
            List<Span> spans = times.toList();
            long lookback = program.getLookback(site.port());
            expiry = Math.min(expiry, Timestamps.add(spans.getLast().to(), lookback));
            absences.merge(
                    new TableSite(site.table(), site.region(), site.name()),
                    new Absence(
                            AbsentSpans.createForReader(
                                    program.getStage().identity().fragment(), spans, lookback),
                            spans.getFirst().from(),
                            spans.getLast().to() != Timestamps.END),
                    Absence::unite);
        });
        return absences;
    }

    /** An entry that continues one of the last label keeps its start, which may be before the lookback. */
    private MissingInput keepSince(MissingInput entry) {
        Set<String> sites = new HashSet<>(entry.sites());
        return entry.withSince(lastLabel.stream()
                .filter(last -> last.cause() == entry.cause()
                        && last.table().equals(entry.table())
                        && last.region().equals(entry.region())
                        && (sites.isEmpty() ? last.sites().isEmpty() : !Collections.disjoint(sites, last.sites())))
                .mapToLong(MissingInput::since)
                .reduce(entry.since(), Math::min));
    }
}
