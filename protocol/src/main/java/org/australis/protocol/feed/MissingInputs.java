package org.australis.protocol.feed;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;

/** Operations on lists of {@link MissingInput}. */
public final class MissingInputs {

    /** A missing fragment hides an unknown number of sites, so it outweighs any likely number of them. */
    private static final int FRAGMENT_WEIGHT = 1 << 16;

    private static final Comparator<MissingInput> BY_SUBJECT = Comparator.comparing(MissingInput::cause)
            .thenComparing(MissingInput::table)
            .thenComparing(MissingInput::region)
            .thenComparing(MissingInput::fragment);
    /** Sorts numeric site names by value. */
    private static final Comparator<String> SITE_ORDER =
            Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());

    private MissingInputs() {}

    /** Returns a sorted list with one entry per cause and region or fragment. */
    public static List<MissingInput> merge(Collection<MissingInput> entries) {
        if (entries.size() < 2) {
            return List.copyOf(entries);
        }
        TreeMap<MissingInput, MissingInput> merged = new TreeMap<>(BY_SUBJECT);
        for (MissingInput entry : entries) {
            merged.merge(entry, entry, MissingInputs::combine);
        }
        return List.copyOf(merged.values());
    }

    /** Measures how much input is absent. Of two versions of a span, the one with the lower weight is better. */
    public static int weighAbsentInput(List<MissingInput> entries) {
        int weight = 0;
        for (MissingInput entry : entries) {
            if (entry.cause() == MissingInput.Cause.ABSENT) {
                weight += entry.fragment().isEmpty() ? Math.max(1, entry.sites().size()) : FRAGMENT_WEIGHT;
            }
        }
        return weight;
    }

    public static boolean haveSameAbsentInput(List<MissingInput> first, List<MissingInput> second) {
        return first.equals(second) || !(lacksOtherInput(first, second) || lacksOtherInput(second, first));
    }

    /** Returns whether some input is absent according to {@code entries} but not according to {@code others}. */
    static boolean lacksOtherInput(List<MissingInput> entries, List<MissingInput> others) {
        if (entries.equals(others)) {
            return false;
        }
        for (MissingInput entry : entries) {
            if (entry.cause() == MissingInput.Cause.ABSENT && !isCovered(entry, others)) {
                return true;
            }
        }
        return false;
    }

    private static boolean isCovered(MissingInput entry, List<MissingInput> others) {
        for (MissingInput other : others) {
            if (other.region().equals(entry.region())
                    && BY_SUBJECT.compare(entry, other) == 0
                    && other.sites().containsAll(entry.sites())) {
                return true;
            }
        }
        return false;
    }

    private static MissingInput combine(MissingInput first, MissingInput second) {
        if (first.sites().equals(second.sites())) {
            return first.since() <= second.since() ? first : second;
        }
        TreeSet<String> sites = new TreeSet<>(SITE_ORDER);
        sites.addAll(first.sites());
        sites.addAll(second.sites());
        return new MissingInput(
                first.cause(),
                first.table(),
                first.region(),
                List.copyOf(sites),
                first.fragment(),
                Math.min(first.since(), second.since()));
    }
}
