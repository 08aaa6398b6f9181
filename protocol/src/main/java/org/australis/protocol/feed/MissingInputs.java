package org.australis.protocol.feed;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Operations on lists of {@link MissingInput}. */
public final class MissingInputs {

    public static final Comparator<MissingInput> BY_SUBJECT = Comparator.comparing(MissingInput::cause)
            .thenComparing(MissingInput::table)
            .thenComparing(MissingInput::region)
            .thenComparing(MissingInput::fragment);
    /** Sorts numeric site names by value. */
    public static final Comparator<String> SITE_ORDER =
            Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());

    private MissingInputs() {}

    /** Returns a sorted list with one entry per cause and region or fragment. */
    public static List<MissingInput> merge(Collection<MissingInput> entries) {
        List<MissingInput> copy = List.copyOf(entries);
        if (IntStream.range(1, copy.size())
                .allMatch(index -> BY_SUBJECT.compare(copy.get(index - 1), copy.get(index)) < 0)) {
            return copy;
        }
        TreeMap<MissingInput, MissingInput> merged = new TreeMap<>(BY_SUBJECT);
        entries.forEach(entry -> merged.merge(entry, entry, MissingInputs::combine));
        return List.copyOf(merged.values());
    }

    /** Returns a producer's stall report as users see it. */
    public static List<MissingInput> mergeSilentInput(List<MissingInput> entries) {
        return merge(entries.stream()
                .map(entry ->
                        entry.cause() == MissingInput.Cause.SILENT ? entry.withCause(MissingInput.Cause.ABSENT) : entry)
                .toList());
    }

    public static boolean hasAbsentInput(List<MissingInput> entries) {
        for (MissingInput entry : entries) {
            if (entry.cause() == MissingInput.Cause.ABSENT) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether two merged lists name the same absent sites and fragments. */
    public static boolean haveSameAbsentInput(List<MissingInput> first, List<MissingInput> second) {
        return first.equals(second) || collectAbsentInput(first).equals(collectAbsentInput(second));
    }

    private static Set<MissingInput> collectAbsentInput(List<MissingInput> entries) {
        return entries.stream()
                .filter(entry -> entry.cause() == MissingInput.Cause.ABSENT)
                .map(entry -> new MissingInput(
                        entry.cause(), entry.table(), entry.region(), entry.sites(), entry.fragment(), 0))
                .collect(Collectors.toSet());
    }

    private static MissingInput combine(MissingInput first, MissingInput second) {
        if (first.sites().equals(second.sites()) && first.includesUnknownSites() == second.includesUnknownSites()) {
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
                Math.min(first.since(), second.since()),
                first.includesUnknownSites() || second.includesUnknownSites());
    }
}
