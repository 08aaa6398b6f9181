package org.australis.cli;

import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The {@code australis} command. It exits with 0 on success, 1 on a failure and 2 on a usage error. */
@Command(
        name = "australis",
        versionProvider = Main.VersionProvider.class,
        description = "Replicated continuous SQL that answers through failures and corrects itself.",
        footer = "%nFor developers: 'bench', 'soak' and, in a checkout, 'test', which runs every check that CI runs.")
public final class Main {
    private static final List<Class<?>> COMMANDS = List.of(
            RunCommand.class,
            SqlCommand.class,
            IngestCommand.class,
            SubscribeCommand.class,
            ExportCommand.class,
            PublishCommand.class,
            StatusCommand.class,
            TokenCommand.class,
            InitCommand.class,
            NodeCommand.class,
            NodesCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            AotCacheCommand.class,
            DemoCommand.class,
            ClusterCommand.class,
            BenchCommand.class,
            SoakCommand.class);

    @CommandLine.Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    boolean helpRequested;

    @CommandLine.Option(
            names = {"-V", "--version"},
            versionHelp = true,
            description = "Show the version.")
    boolean versionRequested;

    /** Reads the release from the manifest of the jar. */
    static final class VersionProvider implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            String release =
                    Objects.requireNonNullElse(Main.class.getPackage().getImplementationVersion(), "unpackaged");
            return new String[] {"australis " + release + ", Java " + Runtime.version()};
        }
    }

    public static void main(String[] arguments) {
        if (System.getenv("AUSTRALIS_DEBUG") == null) {
            System.getProperties().putIfAbsent("org.slf4j.simpleLogger.defaultLogLevel", "error");
        }
        for (int index = 0; index < arguments.length; index++) {
            if (arguments[index].contains("\uFFFD")) {
                System.err.println("error: argument " + (index + 1) + " has bytes that are not valid in the encoding "
                        + System.getProperty("native.encoding") + "; set LC_ALL to its locale");
                System.exit(CommandLine.ExitCode.USAGE);
            }
        }
        // A buffer would hold bytes of a pipe that neither this process nor its successor gets.
        System.setIn(new FileInputStream(FileDescriptor.in));
        // Unlike System.out, this writer is UTF-8 in every locale, and its checkError detects a closed pipe.
        PrintWriter output = new PrintWriter(new FileOutputStream(FileDescriptor.out), true, StandardCharsets.UTF_8);
        CommandLine commandLine = createCommandLine(arguments).setOut(output);
        int exitCode = commandLine.execute(arguments);
        if (output.checkError() && exitCode == CommandLine.ExitCode.OK) {
            System.err.println("error: cannot write to standard output");
            exitCode = CommandLine.ExitCode.SOFTWARE;
        }
        System.exit(exitCode);
    }

    /** Commands write results to {@code getOut()} and progress to {@code getErr()}, so tests can capture both. */
    static CommandLine createCommandLine(String... arguments) {
        // Building the models of all commands would add a quarter to the time of a short run.
        List<Class<?>> named = COMMANDS.stream()
                .filter(command -> arguments.length > 0
                        && command.getAnnotation(Command.class).name().equals(arguments[0]))
                .toList();
        CommandLine commandLine = new CommandLine(new Main());
        (named.isEmpty() ? COMMANDS : named).forEach(commandLine::addSubcommand);
        return commandLine
                .registerConverter(Path.class, new LocalPathConverter())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setExecutionExceptionHandler(new ErrorReporter());
    }
}
