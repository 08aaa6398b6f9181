package org.australis.dpc;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.australis.core.time.Timestamps;
import org.australis.protocol.feed.MissingInput;

/** Remembers which input was absent from a lane's steps. It affects the output for one lookback beyond them. */
final class AbsenceTracker {
    /** {@code until} is the end of the last span from which the input was absent. */
    private record Absence(MissingInput input, long until) {}

    private final long lookback;
    /** The keys have no {@code since}, so input that is absent again and again has one entry. */
    private final Map<MissingInput, Absence> absences = new LinkedHashMap<>();

    AbsenceTracker(long lookback) {
        this.lookback = lookback;
    }

    void addAll(AbsenceTracker other) {
        absences.putAll(other.absences);
    }

    boolean isEmpty() {
        return absences.isEmpty();
    }

    /** Records a step, and returns the absent input that affects its output. */
    List<MissingInput> recordStep(List<MissingInput> missing, long from, long to) {
        absences.values().removeIf(absence -> Timestamps.add(absence.until(), lookback) <= from);
        for (MissingInput entry : missing) {
            if (entry.cause() == MissingInput.Cause.ABSENT) {
                absences.merge(
                        entry.withSince(Timestamps.BEGINNING),
                        new Absence(entry, to),
                        (old, added) -> old.input().since() <= entry.since() ? new Absence(old.input(), to) : added);
            }
        }
        List<MissingInput> inputs = new ArrayList<>();
        absences.values().forEach(absence -> inputs.add(absence.input()));
        return inputs;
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
