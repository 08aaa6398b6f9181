package org.australis.connectors.input;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.australis.core.AustralisException;

/**
 * A file or standard input.
 *
 * @param name how error messages refer to it
 * @param filename the value of {@code filename} in a {@code set} expression
 */
public record Input(String name, String filename, Opener opener) {
    /** Opens the bytes of an input. */
    public interface Opener {
        InputStream openStream() throws IOException;
    }

    public static Input fromFile(Path path) {
        return fromPath(path, () -> new FileInputStream(path.toFile()));
    }

    /** Returns an input that waits for more bytes at the end of the file, and so never ends. */
    public static Input fromGrowingFile(Path path) {
        return fromPath(path, () -> new GrowingFileStream(path));
    }

    public static Input fromStandardInput(InputStream stream) {
        return new Input("standard input", "-", () -> stream);
    }

    private static Input fromPath(Path path, Opener opener) {
        if (!Files.exists(path)) {
            throw new UncheckedIOException(new NoSuchFileException(path.toString()));
        }
        if (Files.isDirectory(path)) {
            throw AustralisException.invalid(path + " is a directory; expected a file");
        }
        return new Input(path.toString(), path.getFileName().toString(), opener);
    }

    AustralisException createError(long lineNumber, String cause) {
        return AustralisException.invalid(name + ", line " + lineNumber + ": " + cause);
    }
}
