package org.australis.sql.statement;

import java.util.List;
import java.util.Locale;
import org.australis.sql.syntax.Position;
import org.jspecify.annotations.Nullable;

/**
 * The options {@code replicas} and {@code regions} of a statement, each null if it is absent.
 *
 * @param regions empty for {@code 'any'}
 */
public record ChainOptions(
        Position position,
        @Nullable Integer replicaCount,
        @Nullable List<String> regions) {
    static final List<String> NAMES = List.of("replicas", "regions");

    private static final int MAX_REPLICA_COUNT = 64;
    private static final int DEFAULT_REPLICA_COUNT = 2;

    static ChainOptions parseOptions(Position position, OptionList options) {
        String regions = options.findText("regions");
        return new ChainOptions(
                position,
                options.findValue("replicas") == null
                        ? null
                        : options.getInteger("replicas", DEFAULT_REPLICA_COUNT, MAX_REPLICA_COUNT),
                regions == null
                        ? null
                        : switch (regions.strip().toLowerCase(Locale.ROOT)) {
                            case "any" -> List.of();
                            case "all" -> List.of("all");
                            default -> options.getList("regions");
                        });
    }

    public List<String> resolveRegions(List<String> currentRegions) {
        return regions == null ? currentRegions : regions;
    }

    /** Returns the number of replicas of a new query. */
    int resolveReplicaCount() {
        return resolveReplicaCount(DEFAULT_REPLICA_COUNT, List.of());
    }

    /** Returns the number of replicas after the statement. A count that was the default for {@code currentRegions} follows the regions. */
    public int resolveReplicaCount(int currentCount, List<String> currentRegions) {
        List<String> nextRegions = resolveRegions(currentRegions);
        if (replicaCount == null) {
            boolean wasDefault = currentCount == Math.max(DEFAULT_REPLICA_COUNT, currentRegions.size());
            return Math.max(wasDefault ? DEFAULT_REPLICA_COUNT : currentCount, nextRegions.size());
        }
        if (nextRegions.equals(List.of("all"))) {
            throw position.createError(
                    "option replicas cannot be combined with regions = 'all', which gives each region one replica");
        }
        if (replicaCount < nextRegions.size()) {
            throw position.createError("option regions lists " + nextRegions.size()
                    + " regions that each need a replica, but option replicas is " + replicaCount);
        }
        return replicaCount;
    }
}
