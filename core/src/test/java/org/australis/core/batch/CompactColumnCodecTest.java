package org.australis.core.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.australis.core.AustralisException;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.wire.WireReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompactColumnCodecTest {
    private static final Schema SCHEMA = Schema.of(
            new Field("id", DataType.BIGINT),
            new Field("site", DataType.INT),
            new Field("snr", DataType.DOUBLE),
            new Field("name", DataType.VARCHAR));

    /** Plain columns hold the raw bits of doubles, so equal plain encodings include the payloads of NaNs. */
    @ParameterizedTest
    @ValueSource(doubles = {0, 0.02, 0.5, 0.99, 1})
    void decodesTheSameBitsAtEveryWidth(double nullShare) {
        SplittableRandom random = new SplittableRandom(1);
        for (int bitCount = 0; bitCount <= Long.SIZE; bitCount++) {
            for (int rowCount : new int[] {1, 16, 127, 128, 129, random.nextInt(1, 700)}) {
                Batch batch = drawBatch(random, rowCount, bitCount, nullShare);
                byte[] bytes = BatchCodec.encodeCompactly(batch);
                WireReader reader = new WireReader(bytes);
                BatchCodec.skip(reader);

                assertThat(BatchCodec.encode(BatchCodec.decode(bytes))).isEqualTo(BatchCodec.encode(batch));
                assertThat(reader.remaining()).isZero();
            }
        }
    }

    @Test
    void valuesTakeTheBitsOfTheirRangeAndNullsTakeNone() {
        SplittableRandom random = new SplittableRandom(2);
        int rowCount = 12_800;

        // Three numbers of 3 bits, a length of 2 bits and its 1 byte on average.
        assertThat(BatchCodec.encodeCompactly(drawBatch(random, rowCount, 3, 0)))
                .hasSizeLessThan(rowCount * 20 / Byte.SIZE);
        assertThat(BatchCodec.encodeCompactly(drawBatch(random, rowCount, 64, 0.999)))
                .hasSizeLessThan(600);
    }

    @Test
    void malformedInputIsCorruptOrDecodes() {
        SplittableRandom random = new SplittableRandom(3);
        byte[] bytes = BatchCodec.encodeCompactly(drawBatch(random, 140, 5, 0.05));
        for (int index = 0; index < bytes.length; index++) {
            byte[] prefix = Arrays.copyOf(bytes, index);
            assertThatThrownBy(() -> BatchCodec.decode(prefix))
                    .isInstanceOf(AustralisException.class)
                    .hasMessageContaining("at byte");
            for (int bit = 0; bit < Byte.SIZE; bit++) {
                byte[] changed = bytes.clone();
                changed[index] ^= (byte) (1 << bit);
                try {
                    Batch batch = BatchCodec.decode(changed);
                    assertThat(RowHash.hashRows(batch)).hasSize(batch.rowCount());
                } catch (AustralisException exception) {
                    assertThat(exception).hasMessageContaining("at byte");
                }
            }
        }
    }

    private static Batch drawBatch(SplittableRandom random, int rowCount, int bitCount, double nullShare) {
        BatchBuilder builder = new BatchBuilder(SCHEMA, 1);
        long base = random.nextLong();
        int shift = random.nextBoolean() ? 0 : random.nextInt(Long.SIZE);
        for (int row = 0; row < rowCount; row++) {
            long bits = base + (bitCount == 0 ? 0 : random.nextLong() >>> -bitCount << shift);
            for (int index = 0; index < SCHEMA.size(); index++) {
                ColumnBuilder column = builder.getColumn(index);
                if (random.nextDouble() < nullShare) {
                    column.appendNull();
                    continue;
                }
                switch (column.getPhysicalType()) {
                    case LONG -> column.appendLong(bits);
                    case INT -> column.appendInt((int) bits);
                    case DOUBLE -> column.appendDouble(Double.longBitsToDouble(bits));
                    case BYTES -> column.appendString("x".repeat(bitCount == 0 ? 0 : random.nextInt(3)));
                }
            }
            builder.endRow(0);
        }
        return builder.build();
    }
}
