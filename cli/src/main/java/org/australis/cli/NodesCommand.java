package org.australis.cli;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.australis.client.AustralisClient;
import org.australis.lab.cluster.NodeOperations;
import org.australis.protocol.admin.NodeMethods;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code australis nodes}: takes nodes out of service without breaking a promise. */
@Command(
        name = "nodes",
        description =
                "List, drain and remove nodes, check that they are safe to stop, and release them after a restore.")
final class NodesCommand {
    @Spec
    CommandSpec spec = CommandSpec.create();

    @Command(name = "list", description = "List each node's state and its number of fragment and ingest replicas.")
    void listNodes(@Mixin ClientOptions cluster) {
        try (AustralisClient client = cluster.connect("client")) {
            TextTable.printTable(
                    spec.commandLine().getOut(),
                    List.of("name", "region", "state", "voter", "replicas"),
                    client.listNodes().stream().map(NodesCommand::formatRow).toList());
        }
    }

    @Command(
            name = "check",
            description = "Exit with 0 if the nodes are safe to stop together, and otherwise say why not.")
    void checkStop(
            @Mixin ClientOptions cluster,
            @Parameters(paramLabel = "NODE", arity = "1..*") List<String> names,
            @Option(
                            names = "--wait",
                            paramLabel = "DURATION",
                            converter = Converters.DurationConverter.class,
                            description = "Repeat the check for up to this long, such as 5m.")
                    @Nullable
                    Duration timeout) {
        try (AustralisClient client = cluster.connect("client")) {
            new NodeOperations(client, timeout == null ? Duration.ZERO : timeout, this::printProgress)
                    .waitUntilSafeToStop(names);
        }
        printProgress("It is safe to stop " + String.join(", ", names) + ".");
    }

    @Command(name = "drain", description = "Move a node's replicas to other nodes, and give it no new ones.")
    void drainNode(
            @Mixin ClientOptions cluster,
            @Parameters(paramLabel = "NODE") String name,
            @Option(
                            names = "--wait",
                            paramLabel = "DURATION",
                            defaultValue = "1h",
                            converter = Converters.DurationConverter.class,
                            description = "Exit with 1 after this long; the drain continues. Default: 1h.")
                    Duration timeout) {
        try (AustralisClient client = cluster.connect("client")) {
            new NodeOperations(client, timeout, this::printProgress).drainNode(name);
        }
        printProgress(name + " is drained.");
    }

    @Command(
            name = "regroup",
            description = "Move the queries of one stage to the nodes that they would get now, as after adding nodes.")
    void regroupQueries(
            @Mixin ClientOptions cluster,
            @Option(
                            names = "--wait",
                            paramLabel = "DURATION",
                            defaultValue = "1h",
                            converter = Converters.DurationConverter.class,
                            description = "Exit with 1 after this long; the moves in progress continue. Default: 1h.")
                    Duration timeout) {
        try (AustralisClient client = cluster.connect("client")) {
            new NodeOperations(client, timeout, this::printProgress).regroupQueries();
        }
        printProgress("The queries are regrouped.");
    }

    @Command(name = "undrain", description = "Let a draining or drained node hold replicas again.")
    void undrainNode(@Mixin ClientOptions cluster, @Parameters(paramLabel = "NODE") String name) {
        try (AustralisClient client = cluster.connect("client")) {
            client.setNodeState(name, NodeMethods.NodeState.ACTIVE);
        }
        printProgress(name + " is active.");
    }

    @Command(name = "remove", description = "Remove a drained node permanently, and revoke its credentials.")
    void removeNode(
            @Mixin ClientOptions cluster,
            @Option(
                            names = "--force",
                            description =
                                    "Give up the query state and records that only this node has. It must be draining and down.")
                    boolean force,
            @Parameters(paramLabel = "NODE") String name) {
        try (AustralisClient client = cluster.connect("client")) {
            client.removeNode(name, force);
        }
        printProgress(name + " is removed. Stop its process, delete it from the inventory and run 'init --update'.");
    }

    @Command(
            name = "force-vote",
            description = "Make a rebooted catalog voter vote without hearing from the silent voters."
                    + " This can lose catalog changes if its disk is a restored backup."
                    + " If no voter has an intact log, restore the catalog from NODE's copy.")
    void forceVote(@Mixin ClientOptions cluster, @Parameters(paramLabel = "NODE") String name) {
        try (AustralisClient client = cluster.connect("client")) {
            String remainingWait = client.forceVote(name);
            printProgress(remainingWait.isEmpty() ? name + " votes." : name + ": " + remainingWait);
        }
    }

    @Command(
            name = "release",
            description = "Let a cluster that was restored from a backup accept input and all tokens again."
                    + " First repeat the statements, token revocations and node removals since the backup.")
    void releaseCluster(@Mixin ClientOptions cluster) {
        HeldClusterCall<Boolean> release = HeldClusterCall.runCall(cluster, AustralisClient::releaseCluster);
        printProgress(release.result() ? "The cluster is released." : "The cluster is not held.");
        if (release.result() && release.voter() != null) {
            try (AustralisClient client = cluster.connect("client")) {
                client.revokeToken(NodeMethods.formatRestoreTokenName(release.voter()));
            }
        } else if (release.result()) {
            printProgress(
                    "Its restore.token is still an admin token. Revoke it with another one; 'australis token list' has its name.");
        }
    }

    private static List<String> formatRow(NodeMethods.NodeDescription node) {
        boolean isDrained = node.state() == NodeMethods.NodeState.DRAINING
                && node.replicas().isEmpty();
        return List.of(
                node.name(),
                node.region(),
                isDrained ? "drained" : node.state().name().toLowerCase(Locale.ROOT),
                node.voter() ? "yes" : "no",
                Integer.toString(node.replicas().size()));
    }

    private void printProgress(String message) {
        spec.commandLine().getErr().println(message);
        spec.commandLine().getErr().flush();
    }
}
