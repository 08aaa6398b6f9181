package org.australis.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.australis.core.config.ClusterConfig;
import org.australis.server.backup.ClusterRestore;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Checks a backup, and writes it to the data directories of stopped nodes. */
@Command(
        name = "restore",
        sortOptions = false,
        description = "Fill the empty data directories of all nodes from a backup.")
final class RestoreCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec = CommandSpec.create();

    @Parameters(paramLabel = "DIRECTORY", description = "The backup.")
    Path directory = Path.of("");

    @Option(
            names = "--node",
            paramLabel = "NODE",
            description = "A node of this machine. It can be repeated. Default: all nodes of a local cluster.")
    List<String> nodes = new ArrayList<>();

    @Option(names = "--check", description = "Only check that the backup is complete and intact.")
    boolean onlyChecks;

    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Override
    public Integer call() throws IOException {
        PrintWriter output = spec.commandLine().getOut();
        if (onlyChecks && !nodes.isEmpty()) {
            throw new ParameterException(spec.commandLine(), "--check excludes --node");
        } else if (onlyChecks) {
            output.println("The " + new ClusterRestore(directory).describeBackup() + " is intact.");
            return 0;
        }
        List<String> selectedNodes = selectNodes();
        ClusterRestore restore = new ClusterRestore(directory);
        restore.restoreNodes(cluster.getDirectory(), selectedNodes);
        output.println("Restored " + String.join(", ", selectedNodes) + " from the " + restore.describeBackup() + ".");
        output.println(
                "Once all nodes are restored, start them and run 'australis nodes release'. Unless its cluster directory"
                        + " has a voter's data, give it that voter's restore.token with --token-file.");
        if (!restore.listPauseStatements().isEmpty()) {
            output.println("Queries wait for each stream that was paused, until you resume it or run its statement:");
            restore.listPauseStatements().forEach(output::println);
        }
        return 0;
    }

    private List<String> selectNodes() {
        ClusterConfig config = cluster.getDirectory().readConfig();
        if (nodes.isEmpty() && config.usesTls()) {
            throw new ParameterException(
                    spec.commandLine(), "the cluster is a deployment; run the command on each machine, with --node");
        }
        return nodes.isEmpty()
                ? config.nodes().stream().map(ClusterConfig.Node::name).toList()
                : nodes;
    }
}
