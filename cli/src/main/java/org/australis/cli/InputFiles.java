package org.australis.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.australis.connectors.input.Input;
import org.australis.connectors.input.ResumablePipeStream;
import org.australis.core.AustralisException;
import org.jspecify.annotations.Nullable;

/** Interprets the file arguments of {@code run} and {@code ingest}. */
final class InputFiles {
    static final Path STANDARD_INPUT = Path.of("-");
    private static final Path STANDARD_INPUT_DEVICE = Path.of("/dev/stdin");

    private InputFiles() {}

    /** Like {@link #createInputs}, and marks each input that is not a regular file as a pipe. {@code spoolRoot} keeps an incomplete line. */
    static List<Input> createIngestInputs(List<Path> files, @Nullable Path spoolRoot) throws IOException {
        String pipeId = files.equals(List.of(STANDARD_INPUT)) ? findStandardInputPipeId() : null;
        if (spoolRoot != null && pipeId != null) {
            // The directory exists by the first read, unless the table is a reference table.
            Path fragmentFile = spoolRoot.resolve(".line-" + pipeId);
            return List.of(new Input(
                    "standard input",
                    "-",
                    (input, context) -> context.readText(
                            input,
                            Files.isWritable(spoolRoot) ? new ResumablePipeStream(System.in, fragmentFile) : System.in),
                    Input.Framing.PIPE));
        }
        List<Input> inputs = createInputs(files);
        for (int index = 0; index < files.size(); index++) {
            Path file = files.get(index);
            if (!Files.isRegularFile(file.equals(STANDARD_INPUT) ? STANDARD_INPUT_DEVICE : file)) {
                inputs.set(index, inputs.get(index).withFraming(Input.Framing.PIPE));
            }
        }
        return inputs;
    }

    /** Returns null unless standard input is an anonymous pipe on Linux. A named one may have a new producer by the next run. */
    private static @Nullable String findStandardInputPipeId() throws IOException {
        Path descriptor = Path.of("/proc/self/fd/0");
        Path bootId = Path.of("/proc/sys/kernel/random/boot_id");
        String target = Files.isSymbolicLink(descriptor)
                ? Files.readSymbolicLink(descriptor).toString()
                : "";
        return target.startsWith("pipe:") && Files.isReadable(bootId)
                ? Files.readString(bootId).strip() + "-" + target.replaceAll("\\D", "")
                : null;
    }

    /** Returns the inputs of one table. A file that is listed twice is refused, since its rows would count twice. */
    static List<Input> createInputs(List<Path> files) throws IOException {
        Set<Path> seenFiles = new HashSet<>();
        List<Input> inputs = new ArrayList<>();
        for (Path file : files) {
            inputs.add(file.equals(STANDARD_INPUT) ? Input.fromStandardInput(System.in) : Input.fromFile(file));
            if (!seenFiles.add(Files.isRegularFile(file) ? file.toRealPath() : file)) {
                throw AustralisException.invalid(file + " is listed twice");
            }
        }
        return inputs;
    }
}
