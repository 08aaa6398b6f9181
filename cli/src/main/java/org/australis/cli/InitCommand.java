package org.australis.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.australis.client.AustralisClient;
import org.australis.core.AustralisException;
import org.australis.core.config.ClusterConfig;
import org.australis.lab.wan.WanProfile;
import org.australis.protocol.admin.NodeMethods;
import org.australis.runtime.ClusterDirectory;
import org.australis.runtime.DeploymentWriter;
import org.australis.runtime.Inventory;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Creates a cluster directory for nodes that the user starts with {@code node}. */
@Command(name = "init", description = "Create the configuration, certificate authority and credentials of a cluster.")
final class InitCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec = CommandSpec.create();

    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Option(names = "--regions", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    int regionCount = 1;

    @Option(names = "--nodes-per-region", paramLabel = "M", description = "Default: ${DEFAULT-VALUE}.")
    int nodesPerRegion = 3;

    @Option(
            names = "--first-port",
            paramLabel = "PORT",
            description = "Each node takes two consecutive ports from here on. Default: ${DEFAULT-VALUE}.")
    int firstPort = 7400;

    @Option(names = "--tls", description = "Use TLS on loopback too. With --inventory, TLS is always used.")
    boolean tls;

    @Option(
            names = "--inventory",
            paramLabel = "FILE",
            description = "A YAML list of each node's name, region and host. Without it, the nodes are on loopback.")
    @Nullable
    Path inventoryFile;

    @Option(
            names = "--update",
            description = "Apply --inventory to an existing directory and renew the node certificates.")
    boolean update;

    @Option(
            names = "--force",
            description = "With --update, omit nodes without asking the cluster whether they are removed.")
    boolean force;

    @Option(
            names = "--revoke",
            paramLabel = "NODE",
            description = "With --update, revoke all earlier certificates of NODE.")
    List<String> revokedNodes = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        ClusterDirectory directory = cluster.getDirectory();
        if (update && inventoryFile == null) {
            throw AustralisException.invalid("--update needs --inventory");
        }
        if (!update && !revokedNodes.isEmpty()) {
            throw AustralisException.invalid("--revoke needs --update");
        }
        if (directory.exists() && !update) {
            throw new AustralisException(
                    AustralisException.Code.CONFLICT,
                    directory.getConfigFile() + " already exists; choose another directory with --cluster");
        }
        if (inventoryFile == null) {
            createLoopbackCluster(directory);
        } else {
            createDeployment(directory, inventoryFile);
        }
        return 0;
    }

    private void createLoopbackCluster(ClusterDirectory directory) throws IOException {
        NodeProcessOptions processOptions = new NodeProcessOptions();
        processOptions.tls = tls;
        ClusterConfig config = processOptions
                .createClusterOptions(regionCount, nodesPerRegion, WanProfile.OFF)
                .createConfig(IntStream.iterate(firstPort, port -> port + 1).iterator());
        directory.write(config);
        if (!tls) {
            // With these, changing the URLs to https:// turns TLS on.
            directory.getCredentials().issueCertificates(config);
        }
        spec.commandLine().getErr().println("Created " + directory.getConfigFile() + ". Start the nodes with:");
        for (ClusterConfig.Node node : config.nodes()) {
            spec.commandLine()
                    .getOut()
                    .println("australis node --cluster " + directory.path() + " --name " + node.name());
        }
    }

    /** No node can run with a configuration that lacks a node to which the catalog assigns replicas. */
    private void requireOmittedNodesRemoved(ClusterConfig nextConfig) {
        ClientOptions clientOptions = new ClientOptions();
        clientOptions.path = cluster.path;
        try (AustralisClient client = clientOptions.connect("client")) {
            for (NodeMethods.NodeDescription node : client.listNodes()) {
                if (!nextConfig.hasNode(node.name()) && node.state() != NodeMethods.NodeState.REMOVED) {
                    throw new AustralisException(
                            AustralisException.Code.CONFLICT,
                            "the inventory omits node " + node.name()
                                    + "; run 'nodes drain' and 'nodes remove' for it first");
                }
            }
        }
    }

    /** The catalog has placed streams, ingest members and replicas by the regions of the nodes. */
    private static void requireUnchangedRegions(ClusterConfig config, ClusterConfig nextConfig) {
        for (ClusterConfig.Node node : config.nodes()) {
            if (nextConfig.hasNode(node.name())
                    && !nextConfig.getNode(node.name()).region().equals(node.region())) {
                throw new AustralisException(
                        AustralisException.Code.CONFLICT,
                        "the inventory moves node " + node.name() + " from region " + node.region()
                                + "; add a node with a new name to the other region, and drain and remove this one");
            }
        }
    }

    private void createDeployment(ClusterDirectory directory, Path inventory) throws IOException {
        for (String option : List.of("--regions", "--nodes-per-region", "--first-port")) {
            if (spec.commandLine().getParseResult().hasMatchedOption(option)) {
                throw AustralisException.invalid(option + " cannot be combined with --inventory");
            }
        }
        ClusterConfig config =
                Inventory.readConfig(inventory, update ? directory.readConfig().catalogVoters() : List.of());
        if (update) {
            requireUnchangedRegions(directory.readConfig(), config);
        }
        if (update
                && !force
                && !directory.readConfig().nodes().stream().allMatch(node -> config.hasNode(node.name()))) {
            requireOmittedNodesRemoved(config);
        }
        for (ClusterConfig.Node node : revokedNodes.stream()
                .map(name -> directory.readConfig().getNode(name))
                .toList()) {
            directory.getCredentials().revokeCertificates(node.name());
        }
        directory.write(config);
        Path root = DeploymentWriter.writeDirectories(directory);
        spec.commandLine()
                .getErr()
                .println("Created " + directory.getConfigFile() + ". Copy each directory in " + root.resolve("nodes")
                        + " to /var/lib/australis on its host, and " + root.resolve("client")
                        + " to the clients. Keep ca.key and admin.token here.");
    }
}
