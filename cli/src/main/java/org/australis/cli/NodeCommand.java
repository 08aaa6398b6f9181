package org.australis.cli;

import java.util.List;
import org.australis.core.AustralisException;
import org.australis.core.config.ClusterConfig;
import org.australis.runtime.ClusterDirectory;
import org.australis.server.NodeMain;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one node in the foreground. */
@Command(name = "node", description = "Run one node of a cluster until it gets SIGTERM or SIGINT.")
final class NodeCommand implements Runnable {
    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Option(
            names = "--name",
            paramLabel = "NODE",
            description = "The node's name. Optional if the cluster has one node.")
    @Nullable
    String name;

    @Override
    public void run() {
        ClusterDirectory directory = cluster.getDirectory();
        List<String> names = directory.readConfig().nodes().stream()
                .map(ClusterConfig.Node::name)
                .toList();
        if (name == null && names.size() > 1) {
            throw AustralisException.invalid("--name is required; the nodes are " + String.join(", ", names));
        }
        NodeMain.runNode(directory, name != null ? name : names.getFirst());
    }
}
