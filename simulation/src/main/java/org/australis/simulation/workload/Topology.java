package org.australis.simulation.workload;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.australis.core.config.ClusterConfig;

/** Regions r1, r2, ... with nodes r1-n1, r1-n2, ... and sites 0, 1, ... in the order of their regions. */
public record Topology(int regionCount, int nodesPerRegion, int sitesPerRegion) {
    public Topology {
        if (regionCount * sitesPerRegion > InputData.MAX_SITE_COUNT) {
            throw new IllegalArgumentException("a topology has at most " + InputData.MAX_SITE_COUNT + " sites");
        }
    }

    public List<String> listRegions() {
        return IntStream.rangeClosed(1, regionCount)
                .mapToObj(index -> "r" + index)
                .toList();
    }

    public int getSiteCount() {
        return regionCount * sitesPerRegion;
    }

    public String getRegionOfSite(int site) {
        return "r" + (site / sitesPerRegion + 1);
    }

    /** Returns the name of the process that sends the site's streams. */
    public static String getSourceName(int site) {
        return "source-" + site;
    }

    /** Creates a configuration with 1, 3 or 5 catalog voters that are spread over the regions. */
    public ClusterConfig createConfig() {
        List<ClusterConfig.Node> nodes = new ArrayList<>();
        for (int index = 1; index <= nodesPerRegion; index++) {
            for (String region : listRegions()) {
                nodes.add(new ClusterConfig.Node(region + "-n" + index, region, "simulated", 0, ""));
            }
        }
        int voterCount = regionCount >= 5 ? 5 : nodes.size() >= 3 ? 3 : 1;
        List<String> voters =
                nodes.stream().limit(voterCount).map(ClusterConfig.Node::name).toList();
        nodes.sort(Comparator.comparing(ClusterConfig.Node::name));
        return new ClusterConfig(nodes, voters, Map.of());
    }
}
