package org.australis.lab.wan;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A request to the emulator's control port. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface WanCommand {
    /**
     * Withholds the traffic between the groups of regions, and replaces the previous split.
     *
     * @param oneWay withhold only what a group sends to the groups after it
     */
    record Split(List<List<String>> groups, boolean oneWay) implements WanCommand {}

    /** Withholds the traffic between every source and every node. */
    record DisconnectSources() implements WanCommand {}

    /** Ends the split and reconnects the sources. Link conditions stay. */
    record Heal() implements WanCommand {}

    /** Changes the conditions between two regions. A null component keeps its present value. */
    record SetLink(
            String firstRegion,
            String secondRegion,
            @Nullable Long roundTripNanos,
            @Nullable Long jitterNanos,
            @Nullable Double lossProbability,
            @Nullable Long bitsPerSecond)
            implements WanCommand {}

    /** Sets the loss probability of every link. */
    record SetLoss(double lossProbability) implements WanCommand {}

    /** Changes nothing. Like every command, it returns the statistics. */
    record GetStatistics() implements WanCommand {}
}
