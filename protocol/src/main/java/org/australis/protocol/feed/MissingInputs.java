package org.australis.protocol.feed;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Operations on lists of {@link MissingInput}. */
public final class MissingInputs {

    /** A missing fragment hides an unknown number of sites, so it outweighs any likely number of them. */
    private static final int FRAGMENT_WEIGHT = 1 << 16;

    /** Input that is absent from the span itself outweighs input that has returned by this factor. */
    private static final int CURRENT_ABSENCE_FACTOR = 4;

    private static final Comparator<MissingInput> BY_SUBJECT = Comparator.comparing(MissingInput::cause)
            .thenComparing(MissingInput::table)
            .thenComparing(MissingInput::region)
            .thenComparing(MissingInput::fragment);
    /** Sorts numeric site names by value. */
    public static final Comparator<String> SITE_ORDER =
            Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());

    /** How one set of absent input relates to another. Subsets and supersets are proper. */
    public enum SetRelation {
        EQUAL,
        /** The first version has all input of the second, and more. */
        SUBSET,
        /** The second version has all input of the first, and more. */
        SUPERSET,
        /** Each version has input that the other lacks. */
        INCOMPARABLE
    }

    private MissingInputs() {}

    /** Returns a sorted list with one entry per cause and region or fragment, and another for the input that has returned. */
    public static List<MissingInput> merge(Collection<MissingInput> entries) {
        if (entries.size() < 2) {
            return List.copyOf(entries);
        }
        TreeMap<MissingInput, MissingInput> merged = new TreeMap<>(BY_SUBJECT.thenComparing(MissingInput::returned));
        for (MissingInput entry : entries) {
            merged.merge(entry, entry, MissingInputs::combine);
        }
        List<MissingInput> result = new ArrayList<>();
        for (MissingInput entry : merged.values()) {
            MissingInput current = entry.returned() ? merged.get(entry.withReturned(false)) : null;
            if (current == null) {
                MissingInput returned = merged.getOrDefault(entry.withReturned(true), entry);
                result.add(entry.withSpans(uniteSpans(entry, returned, entry.listSpanKeys())));
            } else if (!current.sites().containsAll(entry.sites())) {
                List<String> sites = entry.sites().stream()
                        .filter(site -> !current.sites().contains(site))
                        .toList();
                result.add(new MissingInput(
                        entry.cause(),
                        entry.table(),
                        entry.region(),
                        sites,
                        entry.fragment(),
                        entry.since(),
                        true,
                        selectSpans(entry.spans(), sites)));
            }
        }
        return List.copyOf(result);
    }

    /** Returns the list that users see, which has one entry per cause and region or fragment. */
    public static List<MissingInput> mergeReturnedInput(List<MissingInput> entries) {
        return entries.stream()
                        .anyMatch(entry -> entry.returned() || !entry.spans().isEmpty())
                ? merge(entries.stream()
                        .map(entry -> entry.withReturned(false).withSpans(Map.of()))
                        .toList())
                : entries;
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

    /** Measures how much input is absent. Of two versions of a span, the one with the lower weight is better. */
    public static int weighAbsentInput(List<MissingInput> entries) {
        int weight = 0;
        for (MissingInput entry : entries) {
            if (entry.cause() == MissingInput.Cause.ABSENT) {
                weight += (entry.returned() ? 1 : CURRENT_ABSENCE_FACTOR)
                        * (entry.fragment().isEmpty()
                                ? Math.max(1, entry.sites().size())
                                : FRAGMENT_WEIGHT);
            }
        }
        return weight;
    }

    /**
     * Returns how the absent input of {@code first} relates to that of {@code second}. Other causes and {@code since} are
     * ignored. A site that has returned is a subset of the same site while it is absent. A fragment is an element of its
     * own, since a list does not say which sites it reads. An entry without sites stands for streams that a scan does not know
     * yet, and is a subset of any entry of its region.
     */
    public static SetRelation compareAbsentInput(List<MissingInput> first, List<MissingInput> second) {
        boolean secondLacksOtherInput = lacksOtherInput(second, first);
        if (lacksOtherInput(first, second)) {
            return secondLacksOtherInput ? SetRelation.INCOMPARABLE : SetRelation.SUPERSET;
        }
        return secondLacksOtherInput ? SetRelation.SUBSET : SetRelation.EQUAL;
    }

    /** Returns whether {@code entries} name the same input as {@code previous}, each with the same or a later {@code since}. */
    public static boolean differOnlyInLaterStart(List<MissingInput> entries, List<MissingInput> previous) {
        boolean isSame = entries.size() == previous.size();
        for (int index = 0; isSame && index < entries.size(); index++) {
            MissingInput old = previous.get(index);
            isSame = entries.get(index).since() >= old.since()
                    && entries.get(index).withSince(old.since()).equals(old);
        }
        return isSame;
    }

    /** Returns whether some entry {@link MissingInput#namesUnknownStreams}. No comparison then proves that a version has the input of another. */
    public static boolean lacksUnknownStreams(List<MissingInput> entries) {
        return entries.stream().anyMatch(MissingInput::namesUnknownStreams);
    }

    public static boolean haveSameAbsentInput(List<MissingInput> first, List<MissingInput> second) {
        return compareAbsentInput(first, second) == SetRelation.EQUAL;
    }

    /** Returns whether some input is absent according to {@code entries} but not according to {@code others}. */
    public static boolean lacksOtherInput(List<MissingInput> entries, List<MissingInput> others) {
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

    /**
     * Returns whether, for the result times {@code [from, to)}, {@code entries} lack a part of a site or fragment that {@code others}
     * name too, but have.
     */
    public static boolean lacksOtherSpan(List<MissingInput> entries, List<MissingInput> others, long from, long to) {
        for (MissingInput entry : entries.equals(others) ? List.<MissingInput>of() : entries) {
            for (Map.Entry<String, AbsentSpans> spans : entry.spans().entrySet()) {
                AbsentSpans otherSpans = findSpans(others, entry, spans.getKey());
                if (otherSpans == null || otherSpans.equals(spans.getValue())) {
                    continue;
                }
                for (AbsentSpans.Part part : spans.getValue().parts()) {
                    if (part.affectsResult(from, to)
                            && !otherSpans.coversPart(part, from, to)
                            && !isHiddenByAbsentReader(part, others, from, to)) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    private static boolean isHiddenByAbsentReader(AbsentSpans.Part part, List<MissingInput> label, long from, long to) {
        return label.stream()
                .filter(entry -> AbsentSpans.computeReaderId(entry.fragment()) == part.readerId())
                .flatMap(entry -> entry.spans().getOrDefault("", AbsentSpans.EMPTY).parts().stream())
                .anyMatch(absence -> part.isHiddenBy(absence, from, to));
    }

    /** Returns whether two labels that name the same absent input lack the same spans of it, for the result times from {@code from} on. */
    public static boolean haveEquivalentSpans(List<MissingInput> first, List<MissingInput> second, long from) {
        for (MissingInput entry : first.equals(second) ? List.<MissingInput>of() : first) {
            for (Map.Entry<String, AbsentSpans> spans : entry.spans().entrySet()) {
                AbsentSpans otherSpans = findSpans(second, entry, spans.getKey());
                if (otherSpans != null && !otherSpans.isEquivalentFrom(spans.getValue(), from)) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Returns {@code label} with the spans that {@code source} has for its sites. A site that {@code source} does not name lacks nothing. */
    public static List<MissingInput> copySiteSpans(List<MissingInput> label, List<MissingInput> source) {
        return mapSpans(
                label,
                (entry, key) -> entry.fragment().isEmpty() && entry.spans().containsKey(key)
                        ? Objects.requireNonNullElse(findSpans(source, entry, key), AbsentSpans.EMPTY)
                        : entry.spans().get(key));
    }

    /** Returns {@code label} without the spans that are the same in {@code previous}. Each of its absent sites and fragments must have spans. */
    public static List<MissingInput> omitUnchangedSpans(List<MissingInput> label, List<MissingInput> previous) {
        return mapSpans(
                label,
                (entry, key) -> Objects.equals(entry.spans().get(key), findSpans(previous, entry, key))
                        ? null
                        : entry.spans().get(key));
    }

    /** The inverse of {@link #omitUnchangedSpans}. The result shares those spans with {@code previous}. */
    public static List<MissingInput> restoreOmittedSpans(List<MissingInput> label, List<MissingInput> previous) {
        return mapSpans(
                label,
                (entry, key) ->
                        entry.spans().containsKey(key) ? entry.spans().get(key) : findSpans(previous, entry, key));
    }

    private static List<MissingInput> mapSpans(
            List<MissingInput> label, BiFunction<MissingInput, String, @Nullable AbsentSpans> function) {
        List<MissingInput> result = new ArrayList<>(label.size());
        for (MissingInput entry : label) {
            result.add(
                    entry.cause() == MissingInput.Cause.ABSENT
                            ? entry.withComputedSpans(key -> function.apply(entry, key))
                            : entry);
        }
        return result.equals(label) ? label : List.copyOf(result);
    }

    /** Returns the spans of {@code key} in the entries of {@code label} that have the cause and the region or fragment of {@code subject}. */
    private static @Nullable AbsentSpans findSpans(List<MissingInput> label, MissingInput subject, String key) {
        for (MissingInput entry : label) {
            AbsentSpans spans =
                    entry.region().equals(subject.region()) ? entry.spans().get(key) : null;
            if (spans != null && BY_SUBJECT.compare(entry, subject) == 0) {
                return spans;
            }
        }
        return null;
    }

    /**
     * Returns whether {@code label} names all input that is absent according to {@code entries}, returned or not. An absent
     * fragment of {@code label} covers every site, unless {@code entries} still lack it.
     */
    public static boolean coversAbsentInput(List<MissingInput> label, List<MissingInput> entries) {
        boolean coversAllSites = label.stream()
                .anyMatch(entry -> entry.cause() == MissingInput.Cause.ABSENT
                        && !entry.fragment().isEmpty()
                        && !isCovered(entry.withReturned(false), entries));
        List<MissingInput> requiredEntries = entries.stream()
                .filter(entry -> !coversAllSites || !entry.fragment().isEmpty())
                .toList();
        return !lacksOtherInput(requiredEntries, mergeReturnedInput(label))
                && (lacksUnknownStreams(label) || !lacksUnknownStreams(requiredEntries));
    }

    private static boolean isCovered(MissingInput entry, List<MissingInput> others) {
        int coveredCount = 0;
        for (MissingInput other : others) {
            if (other.region().equals(entry.region())
                    && BY_SUBJECT.compare(entry, other) == 0
                    && (entry.returned() || !other.returned())) {
                coveredCount += (int)
                        entry.sites().stream().filter(other.sites()::contains).count();
                if (coveredCount >= entry.sites().size()) {
                    return true;
                }
            }
        }
        return false;
    }

    private static MissingInput combine(MissingInput first, MissingInput second) {
        if (first.sites().equals(second.sites())) {
            return (first.since() <= second.since() ? first : second)
                    .withSpans(uniteSpans(first, second, first.listSpanKeys()));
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
                first.returned(),
                uniteSpans(first, second, sites));
    }

    private static Map<String, AbsentSpans> uniteSpans(
            MissingInput first, MissingInput second, Collection<String> keys) {
        if (second.spans().isEmpty() || first.spans().equals(second.spans())) {
            return first.spans();
        }
        Map<String, AbsentSpans> spans = new HashMap<>(first.spans());
        second.spans().forEach((key, span) -> spans.merge(key, span, AbsentSpans::extendOver));
        return selectSpans(spans, keys);
    }

    private static Map<String, AbsentSpans> selectSpans(Map<String, AbsentSpans> spans, Collection<String> keys) {
        Map<String, AbsentSpans> selected = new HashMap<>(spans);
        selected.keySet().retainAll(Set.copyOf(keys));
        return selected;
    }
}
