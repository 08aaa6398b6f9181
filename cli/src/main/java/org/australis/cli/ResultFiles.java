package org.australis.cli;

import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.australis.connectors.run.LocalScript;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.schema.Schema;
import org.australis.core.value.Values;
import org.australis.runtime.Directories;
import org.jspecify.annotations.Nullable;

/** The CSV results of {@code run}. They are written to temporary files, so a run that fails publishes none. */
final class ResultFiles implements Closeable {
    private final @Nullable Path outputDirectory;
    private final Path temporaryDirectory;
    private final List<Result> results = new ArrayList<>();

    private record Result(String queryName, Path temporaryFile, Writer output, CsvWriter csv) {}

    /** {@code outputDirectory} is null to print the results. */
    ResultFiles(List<LocalScript.Query> queries, @Nullable Path outputDirectory, List<Path> inputFiles)
            throws IOException {
        this.outputDirectory = outputDirectory;
        if (outputDirectory == null) {
            temporaryDirectory = Files.createTempDirectory("australis-run");
            return;
        }
        for (LocalScript.Query query : queries) {
            RejectionOptions.requireNotAnInput(resolveFile(outputDirectory, query.name()), inputFiles);
        }
        if (Files.isRegularFile(outputDirectory)) {
            throw AustralisException.invalid("--output-dir " + outputDirectory + " is a file; expected a directory");
        }
        temporaryDirectory = Files.createTempDirectory(Files.createDirectories(outputDirectory), ".incomplete");
    }

    /** Writes the header of a query's result, and returns the consumer of its rows. */
    Consumer<Batch> openResult(LocalScript.Query query) {
        Schema schema = query.plan().schema();
        Path file = temporaryDirectory.resolve(results.size() + ".csv");
        try {
            Writer output = Files.newBufferedWriter(file);
            CsvWriter csv = new CsvWriter(output);
            results.add(new Result(query.name(), file, output, csv));
            csv.writeHeader(schema);
            return rows -> writeRows(csv, schema, rows);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Moves the results to the output directory, or prints them. Several printed results each get a heading. */
    void publishResults(PrintWriter standardOutput) throws IOException {
        String separator = "";
        for (Result result : results) {
            result.csv().flush();
            result.output().close();
            if (outputDirectory != null) {
                Directories.moveDurably(result.temporaryFile(), resolveFile(outputDirectory, result.queryName()));
                continue;
            }
            if (results.size() > 1) {
                standardOutput.print(separator + "# " + result.queryName() + "\n");
                separator = "\n";
            }
            try (Reader reader = Files.newBufferedReader(result.temporaryFile())) {
                reader.transferTo(standardOutput);
            }
            if (standardOutput.checkError()) {
                throw new IOException("cannot write to standard output");
            }
        }
    }

    @Override
    public void close() throws IOException {
        for (Result result : results) {
            result.output().close();
            Files.deleteIfExists(result.temporaryFile());
        }
        Files.delete(temporaryDirectory);
    }

    private static void writeRows(CsvWriter csv, Schema schema, Batch rows) {
        try {
            csv.writeRows(schema, rows);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot write a result", exception);
        }
    }

    private static Path resolveFile(Path directory, String queryName) {
        if (queryName.chars().anyMatch(character -> character == '/' || character == '\\' || character < ' ')) {
            throw AustralisException.invalid("query name " + Values.quoteText(queryName) + " is not a valid file name");
        }
        return directory.resolve(queryName + ".csv");
    }
}
