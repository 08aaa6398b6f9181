package org.australis.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.australis.connectors.input.Input;
import org.australis.core.AustralisException;

/** Interprets the file arguments of {@code run} and {@code ingest}. */
final class InputFiles {
    static final Path STANDARD_INPUT = Path.of("-");

    private InputFiles() {}

    /** Like {@link #createInputs}, and marks each named input that is not a regular file as a pipe. */
    static List<Input> createIngestInputs(List<Path> files) throws IOException {
        List<Input> inputs = createInputs(files);
        for (int index = 0; index < files.size(); index++) {
            if (!files.get(index).equals(STANDARD_INPUT) && !Files.isRegularFile(files.get(index))) {
                inputs.set(index, inputs.get(index).withFraming(Input.Framing.PIPE));
            }
        }
        return inputs;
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
