package org.australis.lab.history;

import java.util.Arrays;
import java.util.List;

/**
 * A row of the result over the whole input. It is also in the result over any subset of the input that contains the
 * rows of the sites in {@code siteMask} from {@code firstInputTime} to its result time.
 */
record ExpectedRow(ResultRow row, long siteMask, long firstInputTime) {
    static ExpectedRow create(long resultTime, List<InputRow> inputs, long... values) {
        long siteMask = 0;
        long firstInputTime = Long.MAX_VALUE;
        for (InputRow input : inputs) {
            siteMask |= input.getSiteMask();
            firstInputTime = Math.min(firstInputTime, input.time());
        }
        return new ExpectedRow(
                new ResultRow(resultTime, Arrays.stream(values).boxed().toList()), siteMask, firstInputTime);
    }
}
