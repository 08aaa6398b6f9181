package org.australis.lab.skywatch.run;

import java.util.List;
import org.australis.core.AustralisException;
import org.australis.lab.skywatch.workload.SkyWatchQuery;
import org.jspecify.annotations.Nullable;

/** What {@link QueryChurn} has observed. Times are wall-clock nanoseconds. */
public record ChurnRecord(List<Life> lives, List<Attempt> attempts) {
    public static final ChurnRecord EMPTY = new ChurnRecord(List.of(), List.of());

    /**
     * The record of one further query, from its {@code start} until {@code end}.
     *
     * @param digest that of its stable rows
     * @param problem a failure of its subscription or a breach of the protocol, or empty
     */
    public record Life(SkyWatchQuery query, long start, long end, int rowCount, long digest, String problem) {}

    /**
     * One attempt to run a statement. A failed one is repeated.
     *
     * @param errorCode null if it succeeded
     */
    public record Attempt(
            String statement,
            long startTime,
            long endTime,
            AustralisException.@Nullable Code errorCode,
            String errorMessage) {}
}
