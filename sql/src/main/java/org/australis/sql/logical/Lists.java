package org.australis.sql.logical;

import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Operations on immutable lists. */
public final class Lists {
    private Lists() {}

    public static <T> List<T> concatenate(List<? extends T> first, List<? extends T> second) {
        return Stream.<T>concat(first.stream(), second.stream()).toList();
    }

    public static <T, R> List<R> map(List<T> items, Function<? super T, ? extends R> mapper) {
        return items.stream().<R>map(mapper).toList();
    }

    public static <T> List<T> filter(List<T> items, Predicate<? super T> predicate) {
        return items.stream().filter(predicate).toList();
    }

    /** Returns the integers in {@code [from, to)}. */
    public static List<Integer> createRange(int from, int to) {
        return IntStream.range(from, to).boxed().toList();
    }

    /** Returns the index of an item in a mutable list, after appending the item if it is absent. */
    public static <T> int addIfAbsent(List<T> items, T item) {
        int index = items.indexOf(item);
        if (index < 0) {
            items.add(item);
            return items.size() - 1;
        }
        return index;
    }
}
