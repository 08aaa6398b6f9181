package org.australis.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.australis.connectors.input.Input;
import org.australis.connectors.input.RejectionLog;
import org.australis.connectors.run.FileRun;
import org.australis.connectors.run.LocalScript;
import org.australis.core.AustralisException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs a script on files, without a cluster. */
@Command(name = "run", sortOptions = false, description = "Run the queries of a script on files, in one process.")
final class RunCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec = CommandSpec.create();

    @Option(
            names = {"-f", "--file"},
            paramLabel = "SCRIPT.sql",
            required = true,
            description = "The tables, views and queries. Several scripts apply in order.")
    List<Path> scriptFiles = new ArrayList<>();

    @Option(
            names = "--input",
            paramLabel = "TABLE=FILE",
            arity = "1..*",
            description = "A file in any time order, or - for standard input. A table may have several.")
    List<String> inputArguments = new ArrayList<>();

    @Option(
            names = "--output-dir",
            paramLabel = "DIRECTORY",
            description = "Write DIRECTORY/QUERY.csv for each query. Default: print the results.")
    @Nullable
    Path outputDirectory;

    @Mixin
    RejectionOptions rejectionOptions = new RejectionOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        Map<String, List<Input>> inputsByTable = new LinkedHashMap<>();
        List<Path> inputFiles = new ArrayList<>(scriptFiles);
        for (Map.Entry<String, List<Path>> entry : parseInputArguments().entrySet()) {
            inputsByTable.put(entry.getKey(), InputFiles.createInputs(entry.getValue()));
            inputFiles.addAll(entry.getValue());
        }
        if (Collections.frequency(inputFiles, InputFiles.STANDARD_INPUT) > 1) {
            throw new ParameterException(spec.commandLine(), "only one script or input can be standard input");
        }
        LocalScript script = readScripts();
        PrintWriter messages = spec.commandLine().getErr();
        try (ResultFiles results = new ResultFiles(script.listQueries(), outputDirectory, inputFiles);
                RejectionLog rejections = rejectionOptions.openLog(inputFiles, messages)) {
            List<FileRun.QuerySummary> summaries =
                    new FileRun(script, inputsByTable, rejections).runQueries(results::openResult);
            results.publishResults(spec.commandLine().getOut());
            for (FileRun.QuerySummary summary : summaries) {
                messages.println(summary.name() + ": " + summary.rowCount() + " rows"
                        + (summary.errorCount() == 0
                                ? ""
                                : "; " + summary.errorCount() + " expression errors yielded NULL"));
            }
        }
        return 0;
    }

    private Map<String, List<Path>> parseInputArguments() {
        Map<String, List<Path>> filesByTable = new LinkedHashMap<>();
        for (String argument : inputArguments) {
            String[] parts = argument.split("=", 2);
            if (parts.length < 2 || parts[0].isEmpty() || parts[1].isEmpty()) {
                throw new ParameterException(spec.commandLine(), "--input '" + argument + "' is not TABLE=FILE");
            }
            filesByTable
                    .computeIfAbsent(parts[0].toLowerCase(Locale.ROOT), _ -> new ArrayList<>())
                    .add(Path.of(parts[1]));
        }
        return filesByTable;
    }

    private LocalScript readScripts() throws IOException {
        LocalScript script = new LocalScript();
        for (Path file : scriptFiles) {
            String text = SqlCommand.readScript(file);
            try {
                script.addScript(ModelFiles.embedFiles(text));
            } catch (AustralisException exception) {
                throw new AustralisException(exception.code(), file + ", " + exception.getMessage(), exception);
            }
        }
        if (script.listQueries().isEmpty()) {
            throw AustralisException.invalid("the script has no CREATE QUERY statement");
        }
        return script;
    }
}
