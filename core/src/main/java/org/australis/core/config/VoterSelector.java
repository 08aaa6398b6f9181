package org.australis.core.config;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Chooses the catalog voters of a new cluster. */
public final class VoterSelector {
    private static final int MAX_VOTER_COUNT = 5;

    private VoterSelector() {}

    /**
     * Selects an odd number of voters, evenly spaced over the regions. With three or more regions, no two are in the
     * same one. A voter is the last node of its region, since placement starts at the first.
     */
    public static List<String> selectVoters(List<ClusterConfig.Node> nodes) {
        Map<String, List<String>> namesByRegion = new LinkedHashMap<>();
        nodes.forEach(node -> namesByRegion
                .computeIfAbsent(node.region(), _ -> new ArrayList<>())
                .add(node.name()));
        List<List<String>> regions = List.copyOf(namesByRegion.values());
        int limit = regions.size() >= 3 ? Math.min(MAX_VOTER_COUNT, regions.size()) : Math.min(3, nodes.size());
        int voterCount = limit % 2 == 0 ? limit - 1 : limit;
        List<String> voters = new ArrayList<>();
        for (int index = 0; index < voterCount; index++) {
            List<String> candidates = regions.get(index * regions.size() / voterCount);
            voters.add((candidates.isEmpty() ? regions.getLast() : candidates).removeLast());
        }
        return voters;
    }
}
