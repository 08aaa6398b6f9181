package org.australis.lab.skywatch.deployed;

import java.util.stream.LongStream;
import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;

/**
 * When the operator's commands to inject and to end the fault began and returned, in wall-clock nanoseconds. Each takes effect at
 * some time between the two.
 */
public record FaultTimes(long cutStart, long cutEnd, long healStart, long healEnd) {
    public FaultTimes {
        if (cutStart > cutEnd || cutEnd > healStart || healStart > healEnd) {
            throw AustralisException.invalid("the fault times "
                    + LongStream.of(cutStart, cutEnd, healStart, healEnd)
                            .mapToObj(Timestamps::format)
                            .toList() + " are not in ascending order");
        }
    }
}
