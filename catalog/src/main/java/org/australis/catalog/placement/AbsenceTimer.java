package org.australis.catalog.placement;

import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Measures for how long nodes or regions have been absent from every probe. */
final class AbsenceTimer {
    private final long timeoutNanos;
    private final Map<String, Long> absentSinceByName = new TreeMap<>();

    AbsenceTimer(long timeoutNanos) {
        this.timeoutNanos = timeoutNanos;
    }

    /** Records the result of a probe, and returns those of {@code absentNames} whose timeout has expired. */
    Set<String> findExpired(Collection<String> absentNames, long nowNanos) {
        absentSinceByName.keySet().retainAll(absentNames);
        Set<String> expiredNames = new TreeSet<>();
        for (String name : absentNames) {
            if (nowNanos - absentSinceByName.computeIfAbsent(name, _ -> nowNanos) >= timeoutNanos) {
                expiredNames.add(name);
            }
        }
        return expiredNames;
    }

    void resetAll() {
        absentSinceByName.clear();
    }
}
