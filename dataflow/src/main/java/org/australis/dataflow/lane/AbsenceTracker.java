package org.australis.dataflow.lane;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.australis.core.time.TimeGrid;
import org.australis.core.time.Timestamps;
import org.australis.protocol.feed.MissingInput;
import org.australis.protocol.feed.MissingInputs;
import org.jspecify.annotations.Nullable;

/** Remembers which input was absent from a lane's steps. It affects the output for one lookback beyond them. */
final class AbsenceTracker {
    private static final class Absence {
        MissingInput input;
        /** The end of the last span from which the input was absent. */
        long until;

        Absence(MissingInput input, long until) {
            this.input = input;
            this.until = until;
        }

        void extendSince(long since) {
            input = input.withSince(Math.min(input.since(), since));
        }
    }

    private final long lookback;
    /** Ordered by {@code until}. The keys have no {@code since} and no spans, so input that is absent again and again has one entry. */
    private final SequencedMap<MissingInput, Absence> absences = new LinkedHashMap<>();

    private final AbsentSpanTracker spans;

    /** The merged inputs of {@link #absences}, or null after a change. */
    private @Nullable List<MissingInput> mergedInputs;

    /** The absent input of the last step, and its entries. Most steps lack the same as their predecessor. */
    private @Nullable List<MissingInput> lastAbsent;

    private final List<Absence> lastAbsences = new ArrayList<>();

    /** {@code fragmentName} is empty for a scan. */
    AbsenceTracker(String fragmentName, long lookback) {
        spans = new AbsentSpanTracker(fragmentName, lookback);
        this.lookback = lookback;
    }

    void addAll(AbsenceTracker other) {
        other.absences.forEach((key, absence) -> absences.put(key, new Absence(absence.input, absence.until)));
        spans.addAll(other.spans);
        mergedInputs = null;
    }

    boolean isEmpty() {
        return absences.isEmpty();
    }

    /** Records a step, and returns the absent input that affects its output. */
    List<MissingInput> recordStep(List<MissingInput> missing, long from, long to, TimeGrid rowGrid) {
        List<MissingInput> absent = new ArrayList<>(missing);
        absent.removeIf(entry -> entry.cause() != MissingInput.Cause.ABSENT);
        if (!absent.equals(lastAbsent)) {
            removeExpired(from);
            spans.recordChange(absent, from, rowGrid);
            lastAbsent = absent;
            lastAbsences.clear();
            for (MissingInput entry : absent) {
                Absence absence = absences.computeIfAbsent(
                        createKey(entry), key -> new Absence(key.withSince(entry.since()), to));
                absence.extendSince(entry.since());
                absences.putLast(createKey(entry), absence);
                lastAbsences.add(absence);
            }
            removeSuperseded();
            mergedInputs = null;
        }
        lastAbsences.forEach(absence -> absence.until = to);
        removeExpired(from);
        if (mergedInputs == null) {
            // An entry with sites would absorb the one for the unknown streams of its region.
            mergedInputs = absences.values().stream()
                    .map(absence -> absence.input.withReturned(absence.input.returned() || absence.until < to))
                    .collect(Collectors.partitioningBy(MissingInput::namesUnknownStreams))
                    .values()
                    .stream()
                    .flatMap(entries -> MissingInputs.merge(entries).stream())
                    .map(spans::attachSpans)
                    .collect(Collectors.toUnmodifiableList());
        }
        return mergedInputs;
    }

    /**
     * Returns the first time in {@code (from, limit]} at which input that is no longer absent stops affecting output.
     *
     * @param missingSupplier returns the input that is missing at {@code from}. It is called only if something can expire before {@code limit}.
     */
    long findExpiry(long from, long limit, Supplier<List<MissingInput>> missingSupplier) {
        if (findExpiryExcept(from, limit, Set.of()) == limit) {
            return limit;
        }
        return findExpiryExcept(
                from,
                limit,
                missingSupplier.get().stream().map(AbsenceTracker::createKey).collect(Collectors.toSet()));
    }

    private long findExpiryExcept(long from, long limit, Set<MissingInput> continuingKeys) {
        long end = limit;
        for (Map.Entry<MissingInput, Absence> entry : absences.entrySet()) {
            long expiry = Timestamps.add(entry.getValue().until, lookback);
            if (expiry > from && !continuingKeys.contains(entry.getKey())) {
                end = Math.min(end, expiry);
            }
        }
        return end;
    }

    private static MissingInput createKey(MissingInput entry) {
        return entry.withSince(Timestamps.BEGINNING).withSpans(Map.of());
    }

    /** Removes each past absence whose sites were all absent later too, so that a region has at most one per site. */
    private void removeSuperseded() {
        Map<List<String>, Set<String>> laterSitesByRegion = new HashMap<>();
        Map<List<String>, Absence> nextAbsenceByRegion = new HashMap<>();
        for (Iterator<Absence> iterator = absences.sequencedValues().reversed().iterator(); iterator.hasNext(); ) {
            Absence absence = iterator.next();
            if (absence.input.sites().isEmpty() || lastAbsences.contains(absence)) {
                continue;
            }
            List<String> region = List.of(absence.input.table(), absence.input.region());
            if (laterSitesByRegion.computeIfAbsent(region, _ -> new HashSet<>()).addAll(absence.input.sites())) {
                nextAbsenceByRegion.put(region, absence);
            } else {
                Objects.requireNonNull(nextAbsenceByRegion.get(region)).extendSince(absence.input.since());
                iterator.remove();
            }
        }
    }

    private void removeExpired(long time) {
        if (absences.values().removeIf(absence -> Timestamps.add(absence.until, lookback) <= time)) {
            mergedInputs = null;
        }
    }
}
