package org.australis.lab.cluster;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.australis.core.AustralisException;
import org.australis.core.config.ClusterConfig;
import org.australis.core.config.VoterSelector;
import org.australis.lab.wan.WanProfile;
import org.australis.runtime.NodeJvmOptions;

/**
 * The shape of a local cluster.
 *
 * @param uplinkBitsPerSecond the bandwidth between each region and all others
 * @param jvmOptions options for each node's JVM, which override the defaults
 */
public record LocalClusterOptions(
        int regionCount,
        int nodesPerRegion,
        WanProfile wanProfile,
        long uplinkBitsPerSecond,
        int heapMebibytes,
        List<String> jvmOptions,
        boolean tls) {

    public static final int DEFAULT_HEAP_MEBIBYTES = 256;
    public static final long DEFAULT_UPLINK_BITS_PER_SECOND = 10_000_000_000L;

    private static final int MAX_NODE_COUNT = 1000;

    public LocalClusterOptions {
        if (regionCount < 1 || nodesPerRegion < 1 || (long) regionCount * nodesPerRegion > MAX_NODE_COUNT) {
            throw AustralisException.invalid("a local cluster has 1 to " + MAX_NODE_COUNT + " nodes, but " + regionCount
                    + " regions of " + nodesPerRegion + " nodes were requested");
        }
        if (heapMebibytes < NodeJvmOptions.MIN_HEAP_MEBIBYTES) {
            throw AustralisException.invalid("a heap of " + heapMebibytes + " MiB is below the minimum of "
                    + NodeJvmOptions.MIN_HEAP_MEBIBYTES + " MiB");
        }
        jvmOptions = List.copyOf(jvmOptions);
    }

    /** Uses no TLS. */
    public LocalClusterOptions(
            int regionCount,
            int nodesPerRegion,
            WanProfile wanProfile,
            long uplinkBitsPerSecond,
            int heapMebibytes,
            List<String> jvmOptions) {
        this(regionCount, nodesPerRegion, wanProfile, uplinkBitsPerSecond, heapMebibytes, jvmOptions, false);
    }

    /** Uses the default uplink and JVM settings. */
    public LocalClusterOptions(int regionCount, int nodesPerRegion, WanProfile wanProfile) {
        this(
                regionCount,
                nodesPerRegion,
                wanProfile,
                DEFAULT_UPLINK_BITS_PER_SECOND,
                DEFAULT_HEAP_MEBIBYTES,
                List.of());
    }

    /** Returns {@code r01} for index 0. */
    public static String formatRegionName(int regionIndex) {
        return String.format(Locale.ROOT, "r%02d", regionIndex + 1);
    }

    /** The inverse of {@link #formatRegionName}. */
    public static int parseRegionIndex(String regionName) {
        if (!regionName.matches("r(0[1-9]|[1-9][0-9]{1,3})")) {
            throw AustralisException.invalid("the region name '" + regionName + "' is not one of r01, r02, ...");
        }
        return Integer.parseInt(regionName.substring(1)) - 1;
    }

    private static String formatNodeName(int regionIndex, int nodeIndex) {
        return String.format(Locale.ROOT, "%s-n%02d", formatRegionName(regionIndex), nodeIndex + 1);
    }

    /** Returns the number of ports: two per node, one per region, and the emulator's control port. */
    int countPorts() {
        return 2 * regionCount * nodesPerRegion + regionCount + 1;
    }

    /** Creates the configuration. It takes two {@code ports} per node and, with an emulator, one per region. */
    public ClusterConfig createConfig(Iterator<Integer> ports) {
        String host = "127.0.0.1";
        List<ClusterConfig.Node> nodes = new ArrayList<>();
        Map<String, Integer> socksPorts = new TreeMap<>();
        for (int regionIndex = 0; regionIndex < regionCount; regionIndex++) {
            String region = formatRegionName(regionIndex);
            for (int nodeIndex = 0; nodeIndex < nodesPerRegion; nodeIndex++) {
                String name = formatNodeName(regionIndex, nodeIndex);
                nodes.add(new ClusterConfig.Node(
                        name, region, host, ports.next(), (tls ? "https://" : "http://") + host + ":" + ports.next()));
            }
            if (wanProfile != WanProfile.OFF) {
                socksPorts.put(region, ports.next());
            }
        }
        return new ClusterConfig(nodes, VoterSelector.selectVoters(nodes), socksPorts);
    }
}
