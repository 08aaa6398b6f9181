package org.australis.core.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.australis.core.AustralisException;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.junit.jupiter.api.Test;

class BatchCodecTest {
    private static final Schema SCHEMA = Schema.of(
            new Field("ts", DataType.TIMESTAMP),
            new Field("site", DataType.INT),
            new Field("snr", DataType.DOUBLE),
            new Field("name", DataType.VARCHAR));

    private static Batch createBatch(SplittableRandom random, int rowCount, int bitCount) {
        BatchBuilder builder = new BatchBuilder(SCHEMA, 1);
        for (int row = 0; row < rowCount; row++) {
            long time = random.nextLong() >> (64 - bitCount);
            builder.getColumn(0).appendLong(time);
            builder.getColumn(1).appendInt((int) time);
            builder.getColumn(2).appendDouble(random.nextInt(5) == 0 ? -0.0 : random.nextGaussian());
            if (random.nextInt(4) == 0) {
                builder.getColumn(3).appendNull();
            } else {
                builder.getColumn(3).appendString("é".repeat(random.nextInt(3)));
            }
            builder.endRow(time / 2);
        }
        return random.nextBoolean() ? builder.build() : builder.buildWithTimeColumn(0);
    }

    @Test
    void decodesWhatItEncodedAtEveryIntegerWidth() {
        SplittableRandom random = new SplittableRandom(2);
        for (int bitCount = 1; bitCount <= 64; bitCount++) {
            Batch batch = createBatch(random, 1 + random.nextInt(50), bitCount);
            Batch decoded = BatchCodec.decode(BatchCodec.encode(batch));
            assertThat(decoded.rowCount()).isEqualTo(batch.rowCount());
            assertThat(decoded.findTimeColumn()).isEqualTo(batch.findTimeColumn());
            for (int row = 0; row < batch.rowCount(); row++) {
                assertThat(RowOrder.compareRows(decoded, row, batch, row)).isZero();
            }
        }
    }

    @Test
    void decodesSelectedRowsAtEveryIntegerWidth() {
        SplittableRandom random = new SplittableRandom(5);
        for (int bitCount = 1; bitCount <= 64; bitCount++) {
            Batch batch = createBatch(random, 1 + random.nextInt(50), bitCount);
            int[] rows = random.ints(5, 0, batch.rowCount()).toArray();
            Batch decoded = BatchCodec.decodeRows(new WireReader(BatchCodec.encode(batch)), rows, rows.length);
            assertThat(decoded.rowCount()).isEqualTo(rows.length);
            for (int index = 0; index < rows.length; index++) {
                assertThat(RowOrder.compareRows(decoded, index, batch, rows[index]))
                        .isZero();
            }
        }
    }

    @Test
    void namesTheOffsetOfTruncatedInput() {
        byte[] bytes = BatchCodec.encode(createBatch(new SplittableRandom(3), 10, 20));
        for (int length = 0; length < bytes.length; length++) {
            byte[] prefix = Arrays.copyOf(bytes, length);
            assertThatThrownBy(() -> BatchCodec.decode(prefix))
                    .isInstanceOf(AustralisException.class)
                    .hasMessageContaining("at byte");
        }
    }

    @Test
    void digestIgnoresOrderAndBatchEdges() {
        Batch batch = createBatch(new SplittableRandom(4), 200, 30);
        Batch early = batch.slice(Timestamps.BEGINNING, 0);
        Batch late = batch.slice(0, Timestamps.END);
        long expected = RowHash.computeDigest(batch);
        assertThat(RowHash.computeDigest(RowOrder.sort(batch))).isEqualTo(expected);
        assertThat(RowHash.computeDigest(early) + RowHash.computeDigest(late)).isEqualTo(expected);
        assertThat(RowHash.computeDigest(Batch.concatenate(List.of(late, Batch.EMPTY, early))))
                .isEqualTo(expected);
        assertThat(RowHash.computeDigest(early)).isNotEqualTo(expected);
    }

    @Test
    void equalKeysHaveEqualHashes() {
        double[] keys = {0.0, -0.0, Double.NaN, Double.longBitsToDouble(0xFFF8_0000_0000_0001L)};
        long[] hashes =
                RowHash.hashKeys(new Batch(4, new long[4], new Column[] {new Column.Doubles(keys, null)}), List.of(0));
        assertThat(hashes[0]).isEqualTo(hashes[1]).isNotEqualTo(hashes[2]);
        assertThat(hashes[2]).isEqualTo(hashes[3]);
    }
}
