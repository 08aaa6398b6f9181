package org.australis.core.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChunkedBytesTest {
    private final byte[] blob = new byte[ChunkedBytes.CHUNK_BYTES + 3];

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 7, 1000, ChunkedBytes.CHUNK_BYTES})
    void valuesDoNotDependOnTheEdgesOfChunks(int chunkLength) {
        new SplittableRandom(1).nextBytes(blob);
        byte[] bytes = writeValues(new WireWriter()).toByteArray();
        assertThat(writeValues(WireWriter.createChunked(0)).toByteArray()).isEqualTo(bytes);
        List<ChunkedBytes> parts = new ArrayList<>();
        for (int offset = 0; offset < bytes.length; offset += chunkLength) {
            parts.add(ChunkedBytes.wrapArray(
                    Arrays.copyOfRange(bytes, offset, Math.min(bytes.length, offset + chunkLength))));
        }
        WireReader reader = new WireReader(ChunkedBytes.concatenateParts(parts));

        for (int index = 0; index < 3; index++) {
            assertThat(reader.duplicate().readLong()).isEqualTo(-index);
            assertThat(reader.readLong()).isEqualTo(-index);
            assertThat(reader.readChunks().toByteArray()).isEqualTo(blob);
            assertThat(reader.readSlice(Integer.BYTES).readInt()).isEqualTo(index);
            assertThat(reader.readBytes()).isEqualTo(blob);
            assertThat(reader.readView(Double.BYTES).getDouble()).isEqualTo(0.1);
        }

        assertThat(reader.position()).isEqualTo(bytes.length);
        assertThatThrownBy(reader::readByte).hasMessageContaining("expected 1 bytes, but 0 remain");
    }

    private WireWriter writeValues(WireWriter writer) {
        for (int index = 0; index < 3; index++) {
            writer.writeLong(-index);
            writer.writeChunks(ChunkedBytes.wrapArray(blob));
            writer.writeInt(index);
            writer.writeBytes(blob);
            writer.reserve(Double.BYTES).putDouble(0.1);
        }
        return writer;
    }
}
