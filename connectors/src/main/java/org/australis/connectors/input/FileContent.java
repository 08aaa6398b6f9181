package org.australis.connectors.input;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.BufferedInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HexFormat;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.australis.core.AustralisException;

/** Reads a named file. Its first bytes tell whether it is Parquet, a ZIP archive, compressed text or plain text. */
record FileContent(Path path) implements Input.Content {
    private static final int MAGIC_LENGTH = 4;
    private static final int BUFFER_BYTES = 64 << 10;

    @Override
    public void readChunks(Input input, InputContext context) throws IOException {
        if (!Files.isRegularFile(path)) {
            context.readText(input, new FileInputStream(path.toFile()));
        } else if (ParquetInput.isParquetFile(path)) {
            ParquetInput.readFile(path, input, context);
        } else {
            try (InputStream stream = new BufferedInputStream(Files.newInputStream(path))) {
                readStream(input, context, stream);
            }
        }
    }

    private void readStream(Input input, InputContext context, InputStream stream) throws IOException {
        stream.mark(MAGIC_LENGTH);
        String magic = HexFormat.of().formatHex(stream.readNBytes(MAGIC_LENGTH));
        stream.reset();
        try {
            if (magic.startsWith("1f8b08")) {
                readText(input, context, new GZIPInputStream(stream, BUFFER_BYTES));
            } else if (magic.equals("28b52ffd")) {
                readText(input, context, new ZstdInputStreamNoFinalizer(stream));
            } else if (magic.equals("504b0304")) {
                readArchive(input, context);
            } else {
                readText(input, context, stream);
            }
        } catch (IOException exception) {
            throw new AustralisException(
                    AustralisException.Code.INVALID,
                    input.name() + " is truncated or damaged: " + exception.getMessage(),
                    exception);
        }
    }

    /** Reads each entry as a file, except the hidden ones that macOS adds. */
    private void readArchive(Input input, InputContext context) throws IOException {
        // Names without the flag for UTF-8 have a code page of the machine that wrote them.
        try (ZipFile archive = new ZipFile(path.toFile(), StandardCharsets.ISO_8859_1)) {
            if (archive.getEntry("[Content_Types].xml") != null || archive.getEntry("mimetype") != null) {
                throw AustralisException.invalid(input.name() + " is a spreadsheet or document; save it as CSV");
            }
            for (ZipEntry entry : Collections.list(archive.entries())) {
                String filename = entry.getName().substring(entry.getName().lastIndexOf('/') + 1);
                if (entry.isDirectory() || filename.startsWith(".")) {
                    continue;
                }
                // ZipFile verifies no checksum.
                CheckedInputStream stream = new CheckedInputStream(archive.getInputStream(entry), new CRC32());
                readText(
                        new Input(
                                input.name() + "/" + entry.getName(), filename, this, input.framing(), input.notices()),
                        context,
                        stream);
                if (stream.getChecksum().getValue() != entry.getCrc()) {
                    throw new IOException("entry " + entry.getName() + " has a wrong checksum");
                }
            }
        }
    }

    private static void readText(Input input, InputContext context, InputStream stream) throws IOException {
        context.readText(input, JsonArrayStream.convertIfArray(input, new BufferedInputStream(stream, BUFFER_BYTES)));
    }
}
