package org.australis.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.australis.client.AustralisClient;
import org.australis.lab.cluster.LocalCluster;
import org.australis.lab.cluster.LocalClusterOptions;
import org.australis.lab.cluster.NodeOperations;
import org.australis.lab.wan.WanCommand;
import org.australis.lab.wan.WanProfile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code australis cluster}: a cluster of processes on this machine, and its faults. */
@Command(name = "cluster", description = "Start, stop and disturb a cluster of processes on this machine.")
final class ClusterCommand {
    private static final Duration ROLLING_STEP_TIMEOUT = Duration.ofMinutes(10);

    @Spec
    CommandSpec spec = CommandSpec.create();

    /** The nodes that a process fault applies to, as a mixin. */
    static final class NodeSelection extends ClusterOptions {
        @Parameters(paramLabel = "NODE", arity = "1..*", description = "Nodes such as r01-n01.")
        List<String> names = new ArrayList<>();

        /** Checks every name first, so that a wrong one changes nothing. */
        LocalCluster openCluster() throws IOException {
            LocalCluster cluster = LocalCluster.open(path);
            names.forEach(cluster.getConfig()::getNode);
            return cluster;
        }
    }

    /** The options of {@code cluster link}, as a mixin. */
    static final class LinkOptions extends ClusterOptions {
        @Parameters(paramLabel = "REGION", arity = "2", description = "The two ends of the link.")
        List<String> regions = new ArrayList<>();

        @Option(
                names = "--rtt",
                paramLabel = "DURATION",
                converter = Converters.DurationConverter.class,
                description = "The round trip, such as 80ms.")
        @Nullable
        Duration roundTrip;

        @Option(
                names = "--jitter",
                paramLabel = "DURATION",
                converter = Converters.DurationConverter.class,
                description = "The largest random addition to a round trip.")
        @Nullable
        Duration jitter;

        @Option(
                names = "--loss",
                paramLabel = "PROBABILITY",
                converter = Converters.ProbabilityConverter.class,
                description = "Packet loss, such as 1%% or 0.01.")
        @Nullable
        Double lossProbability;

        @Option(
                names = "--bandwidth",
                paramLabel = "RATE",
                converter = Converters.BandwidthConverter.class,
                description = "The bandwidth of each direction, such as 100Mbit or unlimited.")
        @Nullable
        Long bitsPerSecond;
    }

    @Command(name = "up", description = "Start one process per node, and return when the cluster is ready.")
    void startCluster(
            @Mixin ClusterOptions clusterOptions,
            @Option(names = "--regions", paramLabel = "N", defaultValue = "3", description = "Default: 3.")
                    int regionCount,
            @Option(names = "--nodes-per-region", paramLabel = "M", defaultValue = "2", description = "Default: 2.")
                    int nodesPerRegion,
            @Option(
                            names = "--wan",
                            paramLabel = "PROFILE",
                            defaultValue = "ideal",
                            description = "ideal (the default: no delay), ring (20 to 250 ms) or off (no emulator).")
                    WanProfile profile,
            @Mixin NodeProcessOptions processOptions)
            throws IOException {
        LocalClusterOptions options = processOptions.createClusterOptions(regionCount, nodesPerRegion, profile);
        LocalCluster cluster = LocalCluster.start(clusterOptions.path, options);
        cluster.detach();
        printProgress("The cluster in " + clusterOptions.path + " is ready: " + regionCount + " regions of "
                + nodesPerRegion + " nodes.");
    }

    @Command(name = "down", description = "Stop every process. The data stays, and 'up' starts from it again.")
    void stopCluster(@Mixin ClusterOptions clusterOptions) throws IOException {
        LocalCluster.open(clusterOptions.path).close();
        printProgress("The cluster in " + clusterOptions.path + " is stopped.");
    }

    @Command(name = "split", description = "Silently drop the traffic between groups of regions.")
    void splitNetwork(
            @Mixin ClusterOptions clusterOptions,
            @Parameters(paramLabel = "GROUP", arity = "2..*", description = "Regions such as r01,r02.")
                    List<String> groups,
            @Option(names = "--one-way", description = "Drop only what a group sends to the groups after it.")
                    boolean oneWay)
            throws IOException {
        List<List<String>> regionGroups = groups.stream()
                .map(group -> List.of(group.strip().split(" *, *", -1)))
                .toList();
        LocalCluster.open(clusterOptions.path).sendWanCommand(new WanCommand.Split(regionGroups, oneWay));
    }

    @Command(name = "heal", description = "End the split. Link conditions stay.")
    void healNetwork(@Mixin ClusterOptions clusterOptions) throws IOException {
        LocalCluster.open(clusterOptions.path).sendWanCommand(new WanCommand.Heal());
    }

    @Command(name = "link", description = "Set the conditions between two regions. Omitted values stay.")
    void setLink(@Mixin LinkOptions options) throws IOException {
        LocalCluster.open(options.path)
                .sendWanCommand(new WanCommand.SetLink(
                        options.regions.getFirst(),
                        options.regions.getLast(),
                        options.roundTrip == null ? null : options.roundTrip.toNanos(),
                        options.jitter == null ? null : options.jitter.toNanos(),
                        options.lossProbability,
                        options.bitsPerSecond));
    }

    @Command(name = "kill", description = "Kill nodes with SIGKILL.")
    void killNodes(
            @Mixin NodeSelection nodes,
            @Option(names = "--empty-disk", description = "Also delete their data.") boolean emptyDisk)
            throws IOException {
        LocalCluster cluster = nodes.openCluster();
        nodes.names.forEach(cluster::killNode);
        if (emptyDisk) {
            nodes.names.forEach(cluster::eraseNode);
        }
    }

    @Command(name = "pause", description = "Freeze nodes with SIGSTOP.")
    void pauseNodes(@Mixin NodeSelection nodes) throws IOException {
        LocalCluster cluster = nodes.openCluster();
        for (String name : nodes.names) {
            cluster.pauseNode(name);
        }
    }

    @Command(name = "resume", description = "Continue paused nodes with SIGCONT.")
    void resumeNodes(@Mixin NodeSelection nodes) throws IOException {
        LocalCluster cluster = nodes.openCluster();
        for (String name : nodes.names) {
            cluster.resumeNode(name);
        }
    }

    @Command(name = "restart", description = "Kill nodes if they run, start them, and return when they listen.")
    void restartNodes(
            @Mixin ClusterOptions clusterOptions,
            @Parameters(paramLabel = "NODE", arity = "0..*", description = "Nodes such as r01-n01.") @Nullable
                    List<String> names,
            @Option(names = "--empty-disk", description = "Delete their data first.") boolean emptyDisk,
            @Option(
                            names = "--rolling",
                            description =
                                    "Restart one node at a time, each when it is safe to stop. Default: all nodes.")
                    boolean rolling)
            throws IOException {
        NodeSelection nodes = new NodeSelection();
        nodes.path = clusterOptions.path;
        nodes.names = names == null ? List.of() : names;
        if (rolling ? emptyDisk : nodes.names.isEmpty()) {
            throw new CommandLine.ParameterException(
                    spec.commandLine().getSubcommands().get("restart"),
                    rolling ? "--rolling cannot be combined with --empty-disk" : "Missing required parameter: 'NODE'");
        }
        if (rolling) {
            LocalCluster cluster = nodes.openCluster();
            try (AustralisClient client = AustralisClient.connect(
                    cluster.getDirectory(), cluster.getConfig().listRegions().getFirst())) {
                new NodeOperations(client, ROLLING_STEP_TIMEOUT, this::printProgress)
                        .restartNodes(cluster, nodes.names);
            }
            return;
        }
        killNodes(nodes, emptyDisk);
        LocalCluster cluster = nodes.openCluster();
        for (String name : nodes.names) {
            cluster.restartNode(name);
        }
        nodes.names.forEach(cluster::waitUntilNodeListens);
    }

    private void printProgress(String message) {
        spec.commandLine().getErr().println(message);
        spec.commandLine().getErr().flush();
    }
}
