package org.australis.simulation.lifecycle;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.australis.core.time.Timestamps;

/** Checks that each row of a record has read the generation of the reference table that the replies name for its time. */
final class GenerationOracle {
    private GenerationOracle() {}

    /** {@code replacements} are those of {@link ReferenceDriver#getReplacements}. */
    static void checkRecord(
            DeliveredRecord record, Map<Integer, QueryVersion> versionsByNumber, List<RowsReplacement> replacements) {
        String query = record.getQueryName();
        record.getGenerationsByTime().forEach((time, generation) -> {
            int number = Objects.requireNonNull(record.getRowsByTime().get(time))
                    .getFirst()
                    .versionNumber();
            QueryVersion version = Objects.requireNonNull(versionsByNumber.get(number));
            if (generation > replacements.size()
                    || (generation > 0 && !replacements.get(generation - 1).isAllowed(query, version, time))
                    || replacements.stream()
                            .skip(generation)
                            .anyMatch(later -> later.isRequired(query, version, time))) {
                throw record.createViolation("has read generation " + generation + " at " + Timestamps.format(time)
                        + ", despite " + replacements);
            }
        });
    }
}
