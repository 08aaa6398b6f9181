package org.australis.cli;

import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.australis.connectors.ingest.IngestOptions;
import org.australis.connectors.input.Input;
import org.australis.connectors.input.PipeLineStream;
import org.australis.core.AustralisException;
import org.jspecify.annotations.Nullable;

/** Interprets the file arguments of {@code run} and {@code ingest}. */
final class InputFiles {
    static final Path STANDARD_INPUT = Path.of("-");
    private static final Path STANDARD_INPUT_DEVICE = Path.of("/dev/stdin");

    private InputFiles() {}

    /** Like {@link #createInputs}, and marks each input that is not a regular file as a pipe. */
    static List<Input> createIngestInputs(List<Path> files) throws IOException {
        if (files.equals(List.of(STANDARD_INPUT)) && isStandardInputPipe()) {
            return List.of(new Input(
                    "standard input",
                    "-",
                    (input, context) -> context.readText(input, new PipeLineStream(null, context.activity())),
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

    /** Returns an id that each process of this machine has for {@code file}. For standard input, it is null unless that is a pipe on Linux. */
    static @Nullable String findInputId(Path file) throws IOException {
        if (!file.equals(STANDARD_INPUT)) {
            // A path such as /dev/fd/63 has a different meaning in each process.
            return PipeLineStream.isSupported(file)
                    ? formatPipeId(file)
                    : file.toAbsolutePath().normalize().toString();
        }
        if (!isStandardInputPipe()) {
            return null;
        }
        String target = Files.readSymbolicLink(Path.of("/proc/self/fd/0")).toString();
        Path bootId = Path.of("/proc/sys/kernel/random/boot_id");
        return target.startsWith(IngestOptions.ANONYMOUS_PIPE_PREFIX) && Files.isReadable(bootId)
                ? target + " of boot " + Files.readString(bootId).strip()
                : formatPipeId(STANDARD_INPUT_DEVICE);
    }

    private static String formatPipeId(Path pipe) throws IOException {
        return "the pipe " + Files.getAttribute(pipe, "fileKey");
    }

    /** A program that embeds the command may have replaced {@code System.in}. */
    private static boolean isStandardInputPipe() throws IOException {
        return System.in instanceof FileInputStream stream
                && stream.getFD().equals(FileDescriptor.in)
                && PipeLineStream.isSupported(STANDARD_INPUT_DEVICE);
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
