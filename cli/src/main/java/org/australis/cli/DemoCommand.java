package org.australis.cli;

import java.io.IOException;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import org.australis.lab.demo.Demo;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code australis demo}. */
@Command(
        name = "demo",
        description = "Start a local cluster, stream data, cut a region off, heal it and verify the record.")
final class DemoCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec = CommandSpec.create();

    @Option(names = "--seed", paramLabel = "N", description = "The seed of the traffic. Default: 1.")
    long seed = 1;

    @Override
    public Integer call() throws IOException, SQLException {
        return Demo.runDemo(seed, spec.commandLine().getOut()) ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
