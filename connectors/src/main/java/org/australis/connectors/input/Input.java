package org.australis.connectors.input;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.australis.core.AustralisException;

/**
 * A file, standard input or a socket.
 *
 * @param name how error messages refer to it
 * @param filename the value of {@code filename} in a {@code set} expression
 * @param notices gets the cause of a wait, from any thread
 */
public record Input(String name, String filename, Content content, Framing framing, Consumer<String> notices) {
    public static final int MAX_RECORD_BYTES = LineReader.MAX_RECORD_BYTES;

    /** In FOLLOWED and SOCKET input, it follows the bytes of a writer or a datagram. No record extends across it. */
    public static final String WRITER_END = "\0\n";

    /** In SOCKET and PIPE input, it begins a line with the cause for which bytes are missing at this position. */
    public static final String LOSS_PREFIX = "\0lost: ";

    /** In PIPE input, it precedes a line whose start may be missing. A NUL makes that line a bad row. */
    public static final String FRAGMENT_PREFIX = "\0fragment\0";

    /** Where the bytes of an input may end. */
    public enum Framing {
        /** The last line needs no terminator. */
        FILE,
        /** The end may be the crash of the producer, within a record. */
        PIPE,
        /** A followed file or named pipe. A writer's last line is a bad row if it has no terminator. */
        FOLLOWED,
        /** Like FOLLOWED, and lines that no header precedes are bad rows too. */
        SOCKET
    }

    public Input(String name, String filename, Content content) {
        this(name, filename, content, Framing.FILE);
    }

    public Input(String name, String filename, Content content, Framing framing) {
        this(name, filename, content, framing, _ -> {});
    }

    /** Reads an input to its end, and submits its chunks to the context. */
    public interface Content {
        void readChunks(Input input, InputContext context) throws IOException;
    }

    /** The content selects the format: Parquet, Avro or text. The last two may be compressed. */
    public static Input fromFile(Path path) {
        return fromPath(path, (input, context) -> FileReaders.readFile(path, input, context));
    }

    public static Input fromStandardInput(InputStream stream) {
        return new Input("standard input", "-", (input, context) -> context.readText(input, stream));
    }

    /** Returns the input under the name of one of its parts, such as a connection. */
    public Input withName(String partName) {
        return new Input(partName, filename, content, framing, notices);
    }

    public Input withFraming(Framing newFraming) {
        return new Input(name, filename, content, newFraming, notices);
    }

    public Input withNotices(Consumer<String> listener) {
        return new Input(name, filename, content, framing, listener);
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
