package org.australis.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.australis.client.AustralisClient;
import org.australis.server.backup.ClusterBackup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Copies a running cluster to a directory. */
@Command(
        name = "backup",
        sortOptions = false,
        description = "Copy the catalog, the retained input, the checkpoints and the records of a running cluster.")
final class BackupCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec = CommandSpec.create();

    @Parameters(
            paramLabel = "DIRECTORY",
            description = "A new or empty directory, or an earlier backup, of which only the changes are transferred.")
    Path directory = Path.of("");

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            converter = Converters.DurationConverter.class,
            description = "Keep trying for this long after a fault. Default: 5m.")
    Duration timeout = Duration.ofMinutes(5);

    @Mixin
    ClientOptions cluster = new ClientOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (AustralisClient client = cluster.connect("client")) {
            ClusterBackup backup =
                    new ClusterBackup(client, cluster.getDirectory().readConfig(), directory, message -> {
                        spec.commandLine().getErr().println(message);
                        spec.commandLine().getErr().flush();
                    });
            spec.commandLine().getOut().println(backup.takeBackup(timeout));
        }
        return 0;
    }
}
