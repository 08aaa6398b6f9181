package org.australis.connectors.input;

import com.github.luben.zstd.Zstd;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.GZIPInputStream;
import net.jpountz.lz4.LZ4Factory;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.CodecFactory;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.australis.core.AustralisException;
import org.xerial.snappy.Snappy;

/** Parquet's own GZIP codec needs Hadoop, and its Snappy codec makes the JVM print warnings about {@code Unsafe}. Its other decompressors are not thread-safe. */
@SuppressWarnings("deprecation") // The factory's extension point returns a deprecated class.
final class ParquetCodecs extends CodecFactory {
    private static final class PageDecompressor extends BytesDecompressor {
        private final CompressionCodecName codec;

        PageDecompressor(CompressionCodecName codec) {
            this.codec = codec;
        }

        @Override
        public BytesInput decompress(BytesInput bytes, int size) throws IOException {
            byte[] compressed = bytes.toByteArray();
            return BytesInput.from(
                    switch (codec) {
                        case SNAPPY -> Snappy.uncompress(compressed);
                        case ZSTD -> Zstd.decompress(compressed, size);
                        case LZ4_RAW ->
                            LZ4Factory.fastestInstance().safeDecompressor().decompress(compressed, size);
                        default -> {
                            try (InputStream stream =
                                    new GZIPInputStream(new ByteArrayInputStream(compressed), 64 << 10)) {
                                yield stream.readNBytes(size);
                            }
                        }
                    });
        }

        @Override
        public void decompress(ByteBuffer input, int compressedSize, ByteBuffer output, int size) throws IOException {
            byte[] compressed = new byte[compressedSize];
            input.get(compressed);
            output.put(decompress(BytesInput.from(compressed), size).toByteArray());
        }

        @Override
        public void release() {}
    }

    ParquetCodecs() {
        super(new PlainParquetConfiguration(), 0);
    }

    @Override
    protected BytesDecompressor createDecompressor(CompressionCodecName codec) {
        return switch (codec) {
            case GZIP, SNAPPY, ZSTD, LZ4_RAW -> new PageDecompressor(codec);
            case UNCOMPRESSED -> super.createDecompressor(codec);
            default ->
                throw AustralisException.invalid(
                        "the compression " + codec + " is not supported; expected SNAPPY, ZSTD, GZIP, LZ4_RAW or none");
        };
    }
}
