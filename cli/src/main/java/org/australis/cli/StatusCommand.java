package org.australis.cli;

import java.io.PrintWriter;
import org.australis.client.AustralisClient;
import org.australis.client.json.StatusJsonWriter;
import org.australis.protocol.admin.ClusterStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Prints the status of a cluster or of one query. */
@Command(name = "status", description = "Show nodes, streams and queries, and what each query is waiting for.")
final class StatusCommand implements Runnable {
    @Spec
    CommandSpec spec = CommandSpec.create();

    @Mixin
    ClientOptions cluster = new ClientOptions();

    @Parameters(arity = "0..1", paramLabel = "QUERY", description = "Show this query's fragments and their placement.")
    String query = "";

    @Option(names = "--json", description = "Print everything as JSON, as GET /v1/status does.")
    boolean json;

    @Override
    public void run() {
        ClusterStatus status;
        try (AustralisClient client = cluster.connect("client")) {
            status = client.getStatus(query);
        }
        PrintWriter output = spec.commandLine().getOut();
        if (json) {
            output.println(StatusJsonWriter.formatStatus(status));
        } else if (query.isEmpty()) {
            new StatusPrinter(output).printCluster(status);
        } else {
            new StatusPrinter(output).printQueryDetails(status);
        }
    }
}
