package org.australis.connectors.input;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.function.LongPredicate;
import org.australis.core.AustralisException;

/**
 * A file, standard input or a socket.
 *
 * @param name how error messages refer to it
 * @param filename the value of {@code filename} in a {@code set} expression
 *
 */
public record Input(String name, String filename, Content content, Framing framing) {
    /** Where the bytes of an input may end. */
    public enum Framing {
        /** The last line needs no terminator. */
        FILE,
        /** The end may be the crash of the producer, within a record. */
        PIPE,
        /** Like PIPE, but the bytes of the next producer follow each end. */
        FOLLOWED_PIPE,
        /** Each read ends with a whole record. */
        DATAGRAMS
    }

    public Input(String name, String filename, Content content) {
        this(name, filename, content, Framing.FILE);
    }

    /** Reads an input to its end, and submits its chunks to the context. */
    public interface Content {
        void readChunks(Input input, InputContext context) throws IOException;
    }

    /** A file that begins with Parquet's magic number is Parquet, and any other is text. */
    public static Input fromFile(Path path) {
        return fromPath(path, (input, context) -> {
            if (ParquetInput.isParquetFile(path)) {
                ParquetInput.readFile(path, input, context);
            } else {
                context.readText(input, openStream(path, context.activity()));
            }
        });
    }

    /** Returns an input that waits for more bytes at the end of the file, and so never ends. */
    public static Input fromGrowingFile(Path path) {
        return fromPath(
                        path,
                        (input, context) -> context.readText(
                                input, new GrowingFileStream(path, openStream(path, context.activity()))))
                .withFraming(Files.isRegularFile(path) ? Framing.FILE : Framing.FOLLOWED_PIPE);
    }

    /** Like {@link #fromGrowingFile}, for an open regular file that may have been renamed or copied since it had {@code path}. */
    public static Input fromOpenFile(
            Path path, InputStream stream, BasicFileAttributes attributes, LongPredicate hasRotatedSuccessor) {
        return new Input(
                path.toString(),
                path.getFileName().toString(),
                (input, context) ->
                        context.readText(input, new GrowingFileStream(path, stream, attributes, hasRotatedSuccessor)),
                Framing.FOLLOWED_PIPE);
    }

    public static Input fromStandardInput(InputStream stream) {
        return new Input("standard input", "-", (input, context) -> context.readText(input, stream));
    }

    /** Returns the input under the name of one of its parts, such as a connection. */
    public Input withName(String partName) {
        return new Input(partName, filename, content, framing);
    }

    public Input withFraming(Framing newFraming) {
        return new Input(name, filename, content, newFraming);
    }

    static InputStream openStream(Path path, ReadActivity activity) throws IOException {
        return PipeLineStream.isSupported(path)
                ? new PipeLineStream(path, activity)
                : new FileInputStream(path.toFile());
    }

    private static Input fromPath(Path path, Content content) {
        if (!Files.exists(path)) {
            throw new UncheckedIOException(new NoSuchFileException(path.toString()));
        }
        if (Files.isDirectory(path)) {
            throw AustralisException.invalid(path + " is a directory; expected a file");
        }
        return new Input(path.toString(), path.getFileName().toString(), content);
    }

    AustralisException createError(long lineNumber, String cause) {
        return AustralisException.invalid(name + ", line " + lineNumber + ": " + cause);
    }
}
