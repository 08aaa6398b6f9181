package org.australis.cli;

import java.util.stream.IntStream;
import org.australis.core.AustralisException;
import org.australis.core.config.ClusterConfig;
import org.australis.lab.cluster.LocalClusterOptions;
import org.australis.lab.wan.WanProfile;
import org.australis.runtime.ClusterDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Creates a cluster directory for nodes that the user starts with {@code node}. */
@Command(name = "init", description = "Create cluster.yaml and admin.token for nodes on loopback.")
final class InitCommand implements Runnable {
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

    @Override
    public void run() {
        ClusterDirectory directory = cluster.getDirectory();
        if (directory.exists()) {
            throw new AustralisException(
                    AustralisException.Code.CONFLICT,
                    directory.getConfigFile() + " already exists; choose another directory with --cluster");
        }
        ClusterConfig config = new LocalClusterOptions(regionCount, nodesPerRegion, WanProfile.OFF)
                .createConfig(IntStream.iterate(firstPort, port -> port + 1).iterator());
        directory.write(config);
        spec.commandLine().getErr().println("Created " + directory.getConfigFile() + ". Start the nodes with:");
        for (ClusterConfig.Node node : config.nodes()) {
            spec.commandLine()
                    .getOut()
                    .println("australis node --cluster " + directory.path() + " --name " + node.name());
        }
    }
}
