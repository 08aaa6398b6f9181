package org.australis.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.australis.connectors.input.RejectionLog;
import org.australis.core.AustralisException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options for bad rows, as a mixin. */
final class RejectionOptions {
    @Option(
            names = "--on-error",
            paramLabel = "fail|skip",
            description = "Whether a bad or late row stops the command, or is counted and skipped. Default: fail.")
    RejectionLog.ErrorPolicy policy = RejectionLog.ErrorPolicy.FAIL;

    @Option(
            names = "--rejects",
            paramLabel = "FILE",
            description =
                    "Write the bad rows to FILE as JSON Lines. Default of ingest: TABLE.bad-rows.jsonl in the spool.")
    @Nullable
    Path path;

    RejectionLog openLog(List<Path> inputFiles, PrintWriter messages) throws IOException {
        if (path != null) {
            requireNotAnInput(path, inputFiles);
        }
        return new RejectionLog(policy, path, messages);
    }

    /** Returns a log that always has a file. With {@code appends}, or without {@code --rejects}, it keeps the lines of earlier runs. */
    RejectionLog openIngestLog(List<Path> inputFiles, PrintWriter messages, Path defaultPath, boolean appends)
            throws IOException {
        if (path == null) {
            return RejectionLog.createAppending(policy, defaultPath, messages);
        }
        if (!appends || (Files.exists(path) && !Files.isRegularFile(path))) {
            return openLog(inputFiles, messages);
        }
        requireNotAnInput(path, inputFiles);
        Files.write(path, new byte[0], StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        return RejectionLog.createAppending(policy, path, messages);
    }

    /** Throws INVALID if writing {@code outputFile} would overwrite an input. */
    static void requireNotAnInput(Path outputFile, List<Path> inputFiles) throws IOException {
        for (Path inputFile : inputFiles) {
            if (Files.isRegularFile(outputFile) && Files.exists(inputFile) && Files.isSameFile(outputFile, inputFile)) {
                throw AustralisException.invalid("the output file " + outputFile + " is also an input file");
            }
        }
    }
}
