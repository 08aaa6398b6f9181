package org.australis.connectors.input;

import java.io.BufferedInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;
import org.apache.commons.compress.archivers.zip.ZipArchiveInputStream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.compress.compressors.zstandard.ZstdUtils;
import org.australis.core.AustralisException;

/** Selects the decompressor and the reader of a file by its magic numbers. */
final class FileReaders {
    /** The magic number of a tar archive is within its first block. */
    private static final int HEAD_BYTES = 512;

    private static final int BUFFER_BYTES = 64 << 10;

    /** "BZh" alone could begin a header. It is followed by the block size and the magic number of a block or of the end. */
    private static final Pattern BZIP2_MAGIC = Pattern.compile("BZh[1-9](?:1AY&SY|\u0017rE8P\u0090)");

    private FileReaders() {}

    /** A named pipe is read as text, since looking ahead in it could block. */
    static void readFile(Path path, Input input, InputContext context) throws IOException {
        if (ParquetInput.isParquetFile(path)) {
            ParquetInput.readFile(path, input, context);
        } else if (Files.isRegularFile(path)) {
            try (InputStream stream = new BufferedInputStream(new FileInputStream(path.toFile()), BUFFER_BYTES)) {
                readStream(stream, input, context);
            }
        } else {
            context.readText(input, new FileInputStream(path.toFile()));
        }
    }

    private static void readStream(InputStream stream, Input input, InputContext context) throws IOException {
        byte[] head = peekBytes(stream);
        boolean isGzip = GzipCompressorInputStream.matches(head, head.length);
        boolean isBzip2 = BZIP2_MAGIC
                .matcher(new String(head, StandardCharsets.ISO_8859_1))
                .lookingAt();
        if (!isGzip && !isBzip2 && !ZstdUtils.matches(head, head.length)) {
            readContent(stream, input, context);
            return;
        }
        // The JDK's GZIPInputStream would ignore a damaged member after the first.
        try (InputStream content = isGzip
                ? GzipCompressorInputStream.builder()
                        .setInputStream(stream)
                        .setDecompressConcatenated(true)
                        .get()
                : isBzip2 ? new BZip2CompressorInputStream(stream, true) : new ZstdFrameStream(stream)) {
            readContent(new BufferedInputStream(content, BUFFER_BYTES), input, context);
        } catch (IOException exception) {
            throw new AustralisException(
                    AustralisException.Code.INVALID,
                    input.name() + " is a truncated or damaged compressed file: " + exception,
                    exception);
        }
    }

    private static void readContent(InputStream stream, Input input, InputContext context) throws IOException {
        byte[] head = peekBytes(stream);
        if (AvroContainer.hasMagic(head)) {
            AvroContainer.readFile(stream, input, context);
        } else if (TarArchiveInputStream.matches(head, head.length)
                || ZipArchiveInputStream.matches(head, head.length)) {
            throw AustralisException.invalid(
                    input.name() + " is a tar or zip archive, or a spreadsheet; extract its files, or save it as CSV");
        } else {
            context.readText(input, stream);
        }
    }

    private static byte[] peekBytes(InputStream stream) throws IOException {
        stream.mark(HEAD_BYTES);
        byte[] head = stream.readNBytes(HEAD_BYTES);
        stream.reset();
        return head;
    }
}
