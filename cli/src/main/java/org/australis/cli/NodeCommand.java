package org.australis.cli;

import java.util.List;
import org.australis.core.AustralisException;
import org.australis.core.config.ClusterConfig;
import org.australis.runtime.ClusterDirectory;
import org.australis.runtime.NodeJvmOptions;
import org.australis.server.NodeMain;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs one node in the foreground. */
@Command(name = "node", description = "Run one node of a cluster until it gets SIGTERM or SIGINT.")
final class NodeCommand implements Runnable {
    @Spec
    CommandSpec spec = CommandSpec.create();

    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Option(
            names = "--name",
            paramLabel = "NODE",
            description = "The node's name. Optional if the cluster has one node.")
    @Nullable
    String name;

    @Option(
            names = "--print-jvm-options",
            description = "Print the options that the launcher gives the node's JVM, one per line, and exit.")
    boolean printsJvmOptions;

    @Override
    public void run() {
        ClusterDirectory directory = cluster.getDirectory();
        ClusterConfig config = directory.readConfig();
        List<String> names =
                config.nodes().stream().map(ClusterConfig.Node::name).toList();
        if (name == null && names.size() > 1) {
            throw AustralisException.invalid("--name is required; the nodes are " + String.join(", ", names));
        }
        String nodeName = name != null ? name : names.getFirst();
        if (printsJvmOptions) {
            NodeJvmOptions.listOptions(config, nodeName)
                    .forEach(spec.commandLine().getOut()::println);
            spec.commandLine().getOut().flush();
        } else {
            NodeMain.runNode(directory, nodeName);
        }
    }
}
