package org.australis.connectors.input;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.GZIPInputStream;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.CodecFactory;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.australis.core.AustralisException;
import org.xerial.snappy.Snappy;

/** Parquet's own GZIP codec needs Hadoop, and its Snappy codec makes the JVM print warnings about {@code Unsafe}. */
@SuppressWarnings("deprecation") // The factory's extension point returns a deprecated class.
final class ParquetCodecs extends CodecFactory {
    private static final class PageDecompressor extends BytesDecompressor {
        private final CompressionCodecName codec;

        PageDecompressor(CompressionCodecName codec) {
            this.codec = codec;
        }

        @Override
        public BytesInput decompress(BytesInput bytes, int size) throws IOException {
            if (codec == CompressionCodecName.SNAPPY) {
                return BytesInput.from(Snappy.uncompress(bytes.toByteArray()));
            }
            try (InputStream stream = new GZIPInputStream(bytes.toInputStream(), 64 << 10)) {
                return BytesInput.from(stream.readNBytes(size));
            }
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
            case GZIP, SNAPPY -> new PageDecompressor(codec);
            case UNCOMPRESSED, ZSTD, LZ4_RAW -> super.createDecompressor(codec);
            default ->
                throw AustralisException.invalid(
                        "the compression " + codec + " is not supported; expected SNAPPY, ZSTD, GZIP, LZ4_RAW or none");
        };
    }
}
