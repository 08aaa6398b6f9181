package org.australis.cli;

import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The {@code australis} command. It exits with 0 on success, 1 on a failure and 2 on a usage error. */
@Command(
        name = "australis",
        description = "Replicated continuous SQL that answers through failures and corrects itself.",
        footer = "%nIn a checkout, './australis test' runs every check that CI runs.",
        subcommands = {DemoCommand.class, ClusterCommand.class, BenchCommand.class})
public final class Main {
    @CommandLine.Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    boolean helpRequested;

    public static void main(String[] arguments) {
        CommandLine commandLine = createCommandLine();
        int exitCode = commandLine.execute(arguments);
        commandLine.getOut().flush();
        System.exit(exitCode);
    }

    /** Commands write results to {@code getOut()} and progress to {@code getErr()}, so tests can capture both. */
    static CommandLine createCommandLine() {
        return new CommandLine(new Main())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setExecutionExceptionHandler(new ErrorReporter());
    }
}
