package org.australis.cli;

import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.SequencedMap;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.australis.client.AustralisClient;
import org.australis.core.AustralisException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Makes a cluster agree with the CREATE statements of some files. */
@Command(
        name = "apply",
        description =
                "Create or change the tables, streams, views and queries that differ from SQL files. Drop nothing.")
final class ApplyCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec = CommandSpec.create();

    @Mixin
    ClientOptions cluster = new ClientOptions();

    @Parameters(
            paramLabel = "PATH",
            arity = "1..*",
            description =
                    "A file of CREATE statements, a directory with *.sql files at any depth, or - for standard input.")
    List<Path> paths = List.of();

    @Option(names = "--dry-run", description = "Check the files and print the changes, but make none.")
    boolean isDryRun;

    @Override
    public Integer call() throws IOException {
        SequencedMap<String, String> textsByFileName = new LinkedHashMap<>();
        for (Path path : paths) {
            for (Path file : listScripts(path)) {
                textsByFileName.put(file.normalize().toString(), SqlCommand.readScript(file));
            }
        }
        try (AustralisClient client = cluster.connect("client")) {
            client.applyDefinitions(textsByFileName, isDryRun)
                    .forEach(result -> spec.commandLine().getOut().println(result.message()));
        }
        return 0;
    }

    /** It omits hidden files and directories, such as an editor's copies and the versions in a Kubernetes ConfigMap. */
    private static List<Path> listScripts(Path path) throws IOException {
        if (!Files.isDirectory(path)) {
            return List.of(path);
        }
        try (Stream<Path> files = Files.walk(path, FileVisitOption.FOLLOW_LINKS)) {
            List<Path> scripts = files.filter(Files::isRegularFile)
                    .filter(file -> file.toString().toLowerCase(Locale.ROOT).endsWith(".sql"))
                    .filter(file -> !("/" + path.relativize(file)).contains("/."))
                    .sorted()
                    .toList();
            if (scripts.isEmpty()) {
                throw AustralisException.invalid("directory " + path + " has no *.sql file");
            }
            return scripts;
        }
    }
}
