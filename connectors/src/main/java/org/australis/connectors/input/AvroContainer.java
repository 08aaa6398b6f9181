package org.australis.connectors.input;

import com.github.luben.zstd.ZstdInputStream;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.zip.CRC32;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.australis.core.AustralisException;
import org.australis.core.value.Values;
import org.jspecify.annotations.Nullable;
import org.xerial.snappy.Snappy;

/**
 * Reads Avro's object container format. The line of a row is its number, and its text is JSON. The library's DataFileStream is not used, since
 * it takes a truncated or empty block for the end of the file.
 */
final class AvroContainer {
    static final String MAGIC = "Obj\1";

    private static final int SYNC_BYTES = 16;
    private static final int MAX_BLOCK_BYTES = 256 << 20;
    private static final Set<String> CODECS = Set.of("null", "deflate", "snappy", "zstandard", "bzip2");

    private final BinaryDecoder decoder;
    private final Map<String, String> metadata = new HashMap<>();
    private final String codec;
    private final byte[] syncMarker;

    private record Block(long recordCount, byte[] bytes) {}

    private AvroContainer(InputStream stream) throws IOException {
        decoder = DecoderFactory.get().binaryDecoder(stream, null);
        decoder.skipFixed(MAGIC.length());
        for (long count = decoder.readMapStart(); count > 0; count = count > 1 ? count - 1 : decoder.mapNext()) {
            metadata.put(
                    new String(readBytes(decoder.readLong()), StandardCharsets.UTF_8),
                    new String(readBytes(decoder.readLong()), StandardCharsets.UTF_8));
        }
        syncMarker = readBytes(SYNC_BYTES);
        codec = metadata.getOrDefault("avro.codec", "null");
        if (!CODECS.contains(codec)) {
            throw new IOException("the codec " + Values.quoteText(codec) + " is not one of " + new TreeSet<>(CODECS));
        }
    }

    static boolean hasMagic(byte[] bytes) {
        return bytes.length >= MAGIC.length()
                && bytes[0] == 'O'
                && new String(bytes, 0, MAGIC.length(), StandardCharsets.ISO_8859_1).equals(MAGIC);
    }

    static void readFile(InputStream stream, Input input, InputContext context) {
        long rowCount = 0;
        try {
            AvroContainer file = new AvroContainer(stream);
            AvroTranscoder transcoder = new AvroTranscoder(file.getSchemaText(), context.rules());
            RecordConverter converter = null;
            for (Block next; (next = file.readBlock()) != null; rowCount += next.recordCount()) {
                Block block = next;
                long firstRowNumber = rowCount + 1;
                Supplier<LineBlock> lines = () -> {
                    try {
                        return LineBlock.joinLines(
                                file.transcodeBlock(block, transcoder), line -> firstRowNumber + line);
                    } catch (IOException | AustralisException exception) {
                        throw input.createError(firstRowNumber, describeDamage(exception));
                    }
                };
                converter = converter != null
                        ? converter
                        : RecordConverter.createForOptionalKeys(
                                input, context.rules(), lines.get().getFirst().text());
                RecordConverter blockConverter = converter;
                context.tasks().accept(() -> blockConverter.convertLines(lines.get()));
            }
        } catch (IOException | AvroRuntimeException exception) {
            throw input.createError(rowCount + 1, describeDamage(exception));
        }
    }

    /** Returns the line of the only record of a container, as some alert streams send in each message. {@code transcoders} takes the text of a schema. */
    static byte[] transcodeMessage(byte[] message, Function<String, AvroTranscoder> transcoders) {
        try {
            AvroContainer file = new AvroContainer(new ByteArrayInputStream(message));
            Block block = file.readBlock();
            if (block == null || block.recordCount() != 1 || file.readBlock() != null) {
                throw AustralisException.invalid("the Avro container does not have exactly one record");
            }
            return file.transcodeBlock(block, transcoders.apply(file.getSchemaText()))
                    .getFirst();
        } catch (IOException | AvroRuntimeException exception) {
            throw AustralisException.invalid(describeDamage(exception));
        }
    }

    private static String describeDamage(Exception cause) {
        return "the Avro container cannot be read: "
                + (cause instanceof EOFException ? "it is truncated" : cause.getMessage());
    }

    private String getSchemaText() {
        return metadata.getOrDefault("avro.schema", "");
    }

    /** Returns the next block that has a record, or null at the end. */
    private @Nullable Block readBlock() throws IOException {
        while (!decoder.isEnd()) {
            Block block = new Block(decoder.readLong(), readBytes(decoder.readLong()));
            if (!Arrays.equals(readBytes(SYNC_BYTES), syncMarker)
                    || block.recordCount() < 0
                    || block.recordCount() > MAX_BLOCK_BYTES) {
                throw new IOException("a block has a wrong sync marker or record count");
            }
            if (block.recordCount() > 0) {
                return block;
            }
        }
        return null;
    }

    private byte[] readBytes(long length) throws IOException {
        if (length < 0 || length > MAX_BLOCK_BYTES) {
            throw new IOException("a block has " + length + " bytes; the limit is " + MAX_BLOCK_BYTES);
        }
        // The array grows only as the bytes arrive, since the length may be damaged.
        byte[] bytes = decoder.inputStream().readNBytes((int) length);
        if (bytes.length < length) {
            throw new EOFException();
        }
        return bytes;
    }

    /** Any thread may call it. */
    private List<byte[]> transcodeBlock(Block block, AvroTranscoder transcoder) throws IOException {
        InputStream compressed = new ByteArrayInputStream(block.bytes());
        byte[] bytes = switch (codec) {
            case "deflate" -> {
                try (Inflater inflater = new Inflater(true)) {
                    yield readLimited(new InflaterInputStream(compressed, inflater));
                }
            }
            case "snappy" -> decompressSnappy(block.bytes());
            case "zstandard" -> readLimited(new ZstdInputStream(compressed));
            case "bzip2" -> readLimited(new BZip2CompressorInputStream(compressed));
            default -> block.bytes();
        };
        return transcoder.transcodeRecords(bytes, 0, block.recordCount());
    }

    /** The CRC-32 of the content follows the compressed bytes. */
    private static byte[] decompressSnappy(byte[] block) throws IOException {
        byte[] compressed = Arrays.copyOf(block, Math.max(0, block.length - Integer.BYTES));
        if (!Snappy.isValidCompressedBuffer(compressed)
                || Integer.compareUnsigned(Snappy.uncompressedLength(compressed), MAX_BLOCK_BYTES) > 0) {
            throw new IOException("a block is not valid Snappy of at most " + MAX_BLOCK_BYTES + " bytes");
        }
        byte[] bytes = Snappy.uncompress(compressed);
        CRC32 checksum = new CRC32();
        checksum.update(bytes);
        if ((int) checksum.getValue() != ByteBuffer.wrap(block).getInt(compressed.length)) {
            throw new IOException("a block has a wrong checksum");
        }
        return bytes;
    }

    private static byte[] readLimited(InputStream stream) throws IOException {
        try (stream) {
            byte[] bytes = stream.readNBytes(MAX_BLOCK_BYTES);
            if (stream.read() >= 0) {
                throw new IOException("a block has more than " + MAX_BLOCK_BYTES + " bytes");
            }
            return bytes;
        }
    }
}
