package org.australis.dataflow.lane;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.australis.core.time.Timestamps;
import org.australis.protocol.feed.AbsentSpans;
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

        /** Ends the spans of input that was absent up to the last step. */
        void closeSpans() {
            Map<String, AbsentSpans> spans = new HashMap<>(input.spans());
            spans.replaceAll((_, span) -> span.clipEnd(until));
            input = input.withSpans(spans);
        }

        /** Adds the spans of {@code entry}. If it has none, its input is absent from {@code from} on. */
        void addSpans(MissingInput entry, long from, String fragmentName, long lookback) {
            Map<String, AbsentSpans> spans = new HashMap<>(input.spans());
            spans.replaceAll((_, span) -> span.removeExpiredParts(from));
            for (String key : entry.listSpanKeys()) {
                AbsentSpans span = entry.spans().getOrDefault(key, AbsentSpans.createOpenSpan(from, 0));
                spans.merge(key, span.addConsumer(fragmentName, lookback), AbsentSpans::extendOver);
            }
            input = input.withSpans(spans);
        }
    }

    private final String fragmentName;
    private final long lookback;
    /** The keys have no {@code since} and no spans, so input that is absent again and again has one entry. */
    private final Map<MissingInput, Absence> absences = new LinkedHashMap<>();

    /** The spans of each region and fragment. They are apart from {@link #absences}, which has an entry for each subset of sites. */
    private final Map<MissingInput, Absence> spansBySubject = new LinkedHashMap<>();

    /** The merged inputs of {@link #absences}, or null after a change. */
    private @Nullable List<MissingInput> mergedInputs;

    /** The absent input of the last step, and its entries. Most steps lack the same as their predecessor. */
    private List<MissingInput> lastAbsent = List.of();

    private final List<Absence> lastAbsences = new ArrayList<>();

    /** {@code fragmentName} is empty for a scan. */
    AbsenceTracker(String fragmentName, long lookback) {
        this.fragmentName = fragmentName;
        this.lookback = lookback;
    }

    void addAll(AbsenceTracker other) {
        other.absences.forEach((key, absence) -> absences.put(key, new Absence(absence.input, absence.until)));
        other.spansBySubject.forEach((key, spans) -> spansBySubject.put(key, new Absence(spans.input, spans.until)));
        spansBySubject.values().forEach(Absence::closeSpans);
        mergedInputs = null;
    }

    boolean isEmpty() {
        return absences.isEmpty();
    }

    /** Records a step, and returns the absent input that affects its output. */
    List<MissingInput> recordStep(List<MissingInput> missing, long from, long to) {
        List<MissingInput> absent = new ArrayList<>(missing);
        absent.removeIf(entry -> entry.cause() != MissingInput.Cause.ABSENT);
        if (!absent.equals(lastAbsent)) {
            removeExpired(from);
            lastAbsent.forEach(entry -> getSpans(entry).closeSpans());
            lastAbsent = absent;
            lastAbsences.clear();
            for (MissingInput entry : absent) {
                Absence absence = absences.computeIfAbsent(
                        createKey(entry), key -> new Absence(key.withSince(entry.since()), to));
                absence.input = absence.input.withSince(Math.min(absence.input.since(), entry.since()));
                lastAbsences.add(absence);
                getSpans(entry).addSpans(entry, from, fragmentName, lookback);
                lastAbsences.add(getSpans(entry));
            }
            mergedInputs = null;
        }
        lastAbsences.forEach(absence -> absence.until = to);
        removeExpired(from);
        if (mergedInputs == null) {
            mergedInputs = MissingInputs.merge(absences.values().stream()
                            .map(absence -> absence.input.withReturned(absence.input.returned() || absence.until < to))
                            .toList())
                    .stream()
                    .map(this::attachSpans)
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

    private Absence getSpans(MissingInput entry) {
        return spansBySubject.computeIfAbsent(
                new MissingInput(
                        entry.cause(),
                        entry.table(),
                        entry.region(),
                        List.of(),
                        entry.fragment(),
                        Timestamps.BEGINNING),
                key -> new Absence(key, Timestamps.BEGINNING));
    }

    private MissingInput attachSpans(MissingInput entry) {
        Map<String, AbsentSpans> spans = new HashMap<>(getSpans(entry).input.spans());
        spans.keySet().retainAll(Set.copyOf(entry.listSpanKeys()));
        return entry.withSpans(spans);
    }

    private static MissingInput createKey(MissingInput entry) {
        return entry.withSince(Timestamps.BEGINNING).withSpans(Map.of());
    }

    private void removeExpired(long time) {
        if (absences.values().removeIf(absence -> Timestamps.add(absence.until, lookback) <= time)) {
            mergedInputs = null;
        }
    }
}
