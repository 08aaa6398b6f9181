package org.australis.dpc;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.australis.core.time.Timestamps;
import org.australis.protocol.feed.MissingInput;
import org.australis.protocol.feed.MissingInputs;
import org.jspecify.annotations.Nullable;

/** Remembers which input was absent from a lane's steps. It affects the output for one lookback beyond them. */
final class AbsenceTracker {
    /** {@code until} is the end of the last span from which the input was absent. */
    private record Absence(MissingInput input, long until) {}

    private final long lookback;
    /** The keys have no {@code since}, so input that is absent again and again has one entry. */
    private final Map<MissingInput, Absence> absences = new LinkedHashMap<>();

    /** The merged inputs of {@link #absences}, or null after a change. */
    private @Nullable List<MissingInput> mergedInputs;

    AbsenceTracker(long lookback) {
        this.lookback = lookback;
    }

    void addAll(AbsenceTracker other) {
        absences.putAll(other.absences);
        mergedInputs = null;
    }

    boolean isEmpty() {
        return absences.isEmpty();
    }

    /** Records a step, and returns the absent input that affects its output. */
    List<MissingInput> recordStep(List<MissingInput> missing, long from, long to) {
        boolean changed = absences.values().removeIf(absence -> Timestamps.add(absence.until(), lookback) <= from);
        for (MissingInput entry : missing) {
            if (entry.cause() == MissingInput.Cause.ABSENT) {
                MissingInput key = entry.withSince(Timestamps.BEGINNING);
                Absence old = absences.get(key);
                MissingInput input = old != null && old.input().since() <= entry.since() ? old.input() : entry;
                absences.put(key, new Absence(input, to));
                changed |= old == null || input.since() < old.input().since();
            }
        }
        if (changed || mergedInputs == null) {
            mergedInputs = MissingInputs.merge(
                    absences.values().stream().map(Absence::input).toList());
        }
        return mergedInputs;
    }

    /** Returns the first time in {@code (from, limit]} at which input that is no longer absent stops affecting output. */
    long findExpiry(long from, long limit) {
        long end = limit;
        for (Absence absence : absences.values()) {
            long expiry = Timestamps.add(absence.until(), lookback);
            if (expiry > from) {
                end = Math.min(end, expiry);
            }
        }
        return end;
    }
}
