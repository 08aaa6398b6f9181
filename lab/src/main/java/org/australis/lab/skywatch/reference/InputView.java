package org.australis.lab.skywatch.reference;

import java.util.List;
import org.australis.core.time.Timestamps;

/** A subset of the input: everything from {@code start} on, except what the streams of {@code regionIndexes} have in {@code [from, to)}. */
public record InputView(long start, List<Integer> regionIndexes, long from, long to) {
    public static final InputView COMPLETE = new InputView(List.of(), 0, 0);

    public InputView(List<Integer> regionIndexes, long from, long to) {
        this(Timestamps.BEGINNING, regionIndexes, from, to);
    }

    /** Returns whether the view has a region's tick. A tick belongs to the span that contains its start. */
    boolean containsTick(int regionIndex, long tickStart) {
        return tickStart >= start && (tickStart < from || tickStart >= to || !regionIndexes.contains(regionIndex));
    }
}
