package org.australis.cli;

import java.util.ArrayList;
import java.util.List;
import org.australis.lab.cluster.LocalClusterOptions;
import org.australis.lab.wan.WanProfile;
import picocli.CommandLine.Option;

/** The options that {@code cluster up} and {@code bench skywatch} share, as a mixin. */
final class NodeProcessOptions {
    @Option(
            names = "--bandwidth",
            paramLabel = "RATE",
            converter = Converters.BandwidthConverter.class,
            description = "The uplink of each region, such as 1Gbit. Default: 10Gbit.")
    long uplinkBitsPerSecond = LocalClusterOptions.DEFAULT_UPLINK_BITS_PER_SECOND;

    @Option(
            names = "--heap",
            paramLabel = "SIZE",
            converter = Converters.MebibytesConverter.class,
            description = "The heap of each node. Default: 256m.")
    int heapMebibytes = LocalClusterOptions.DEFAULT_HEAP_MEBIBYTES;

    @Option(names = "--jvm-option", paramLabel = "OPTION", description = "An option for each node's JVM. Repeatable.")
    List<String> jvmOptions = new ArrayList<>();

    // Runs the code path of a deployment. It is off because loopback needs no encryption and HTTP clients would need
    // ca.crt; turn it on to rehearse or measure a deployment. See journal/security.md.
    @Option(names = "--tls", description = "Use TLS and node certificates, as a deployment does.")
    boolean tls;

    LocalClusterOptions createClusterOptions(int regionCount, int nodesPerRegion, WanProfile profile) {
        return new LocalClusterOptions(
                regionCount, nodesPerRegion, profile, uplinkBitsPerSecond, heapMebibytes, jvmOptions, tls);
    }
}
