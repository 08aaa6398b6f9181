package org.australis.connectors.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.ZstdOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.apache.avro.Schema;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.EncoderFactory;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorOutputStream;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compressed files, and Avro as its own library writes it. */
class BinaryFormatsTest {
    private static final String TABLE =
            "CREATE TABLE t (ts TIMESTAMP(6), id BIGINT, snr DOUBLE, radius DOUBLE, price DECIMAL(6, 2), band VARCHAR)";
    private static final Map<String, String> OPTIONS = Map.of("set", "snr = candidate.snr, radius = errors[2]");

    private static final Schema SCHEMA = new Schema.Parser().parse("""
            {"type": "record", "name": "alert", "fields": [
              {"name": "cutout", "type": "bytes"},
              {"name": "ts", "type": {"type": "long", "logicalType": "timestamp-micros"}},
              {"name": "ID", "type": "long"},
              {"name": "candidate", "type": ["null", {"type": "record", "name": "candidate", "fields": [
                {"name": "notes", "type": {"type": "map", "values": "string"}}, {"name": "snr", "type": ["null", "float"]}]}]},
              {"name": "errors", "type": {"type": "array", "items": "double"}},
              {"name": "price", "type": {"type": "bytes", "logicalType": "decimal", "precision": 6, "scale": 2}},
              {"name": "band", "type": {"type": "enum", "name": "band", "symbols": ["g", "r"]}}]}""");

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"gzip", "zstd", "bzip2"})
    void concatenatedCompressedFilesAreReadWholeOrRefused(String format) throws Exception {
        String table = "CREATE TABLE t (ts TIMESTAMP(6), id BIGINT)";
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        for (String text : List.of("ts,id\n2026-01-01,1\n", "2026-01-02,2\n")) {
            try (OutputStream stream = switch (format) {
                case "gzip" -> new GZIPOutputStream(bytes);
                case "zstd" -> new ZstdOutputStream(bytes);
                default -> new BZip2CompressorOutputStream(bytes);
            }) {
                stream.write(text.getBytes(StandardCharsets.UTF_8));
            }
        }
        assertThat(readFile(table, Map.of(), bytes.toByteArray()))
                .containsExactly("2026-01-01T00:00:00Z|1", "2026-01-02T00:00:00Z|2");
        for (int cutCount = 1; cutCount < 20; cutCount++) {
            byte[] truncated = Arrays.copyOf(bytes.toByteArray(), bytes.size() - cutCount);
            assertThatThrownBy(() -> readFile(table, Map.of(), truncated)).hasMessageContaining("truncated or damaged");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"null", "deflate", "snappy", "zstandard", "bzip2"})
    void avroContainersAreReadWholeOrRefused(String codec) throws Exception {
        byte[] container = encodeContainer(codec, 200);
        assertThat(readFile(TABLE, OPTIONS, container))
                .isEqualTo(IntStream.range(0, 200)
                        .mapToObj(BinaryFormatsTest::formatRow)
                        .toList());
        for (int cutCount = 1; cutCount < 60; cutCount += 7) {
            byte[] truncated = Arrays.copyOf(container, container.length - cutCount);
            assertThatThrownBy(() -> readFile(TABLE, OPTIONS, truncated)).hasMessageContaining("truncated");
        }
    }

    @Test
    void aColumnThatAvroLacksIsNamed() throws Exception {
        assertThat(readFile("CREATE TABLE t (ts TIMESTAMP(6), dm DOUBLE)", Map.of(), encodeContainer("null", 1)))
                .singleElement()
                .asString()
                .contains("lacks 'dm'");
    }

    @Test
    void kafkaRecordsMayMixEncodings() throws IOException {
        TableDefinition table = TextInputs.parseTable(TABLE);
        SchemaRegistry registry = id -> new SchemaRegistry.RegisteredSchema(
                List.of("AVRO", "JSON", "PROTOBUF").get(id), SCHEMA.toString());
        ByteArrayOutputStream prefixed = new ByteArrayOutputStream();
        prefixed.write(new byte[5]);
        BinaryEncoder encoder = EncoderFactory.get().directBinaryEncoder(prefixed, null);
        new GenericDatumWriter<GenericRecord>(SCHEMA).write(createRecord(5), encoder);
        List<byte[]> values = List.of(
                encodeContainer("deflate", 1),
                prefixed.toByteArray(),
                Arrays.copyOf(prefixed.toByteArray(), 20),
                new byte[] {0, 0, 0, 0, 2, 1},
                "\0\0\0\0\1{\"ts\": \"2026-01-01\", \"errors\": [1, 2, 3]}".getBytes(StandardCharsets.UTF_8));
        RowChunk chunk = MessageConverter.createFactory(
                        "t",
                        table,
                        InputLayout.fromOptions(table, OPTIONS),
                        StreamAssigner.createEmpty(table),
                        registry)
                .apply(0)
                .prepareConversion(values, new long[] {0, 1, 2, 3, 4}, _ -> 0)
                .get();
        assertThat(TextInputs.formatChunk(table, chunk))
                .satisfiesExactly(
                        row -> assertThat(row).isEqualTo(formatRow(0)),
                        row -> assertThat(row).isEqualTo(formatRow(5)),
                        row -> assertThat(row).isEqualTo("2026-01-01T00:00:00Z|null|null|2.0|null|null"),
                        rejection -> assertThat(rejection).contains("does not match its schema"),
                        rejection -> assertThat(rejection).contains("PROTOBUF"));
    }

    @Test
    void anExpressionReadsTheTimeOfAKafkaRecord() {
        TableDefinition table = TextInputs.parseTable(
                "CREATE TABLE t (ts TIMESTAMP(6), id BIGINT) WITH (set = 'ts = kafka_timestamp')");
        RowChunk chunk = MessageConverter.createFactory(
                        "t", table, InputLayout.fromOptions(table, Map.of()), StreamAssigner.createEmpty(table), null)
                .apply(0)
                .prepareConversion(
                        Stream.of(" {\"id\": 1}", "{}")
                                .map(text -> text.getBytes(StandardCharsets.UTF_8))
                                .toList(),
                        new long[] {7, 8},
                        offset -> offset * Timestamps.SECOND)
                .get();
        assertThat(TextInputs.formatChunk(table, chunk))
                .containsExactly("1970-01-01T00:00:07Z|1", "1970-01-01T00:00:08Z|null");
    }

    @Test
    void nulPaddingIsNamed() throws InterruptedException {
        assertThat(TextInputs.readText(
                                "CREATE TABLE t (ts TIMESTAMP(6))",
                                Map.of(),
                                "ts\n2026-01-01\n" + "\0".repeat(8) + "2026-01-02\n")
                        .getLast())
                .contains("NUL bytes")
                .doesNotContain("Kafka");
    }

    private List<String> readFile(String table, Map<String, String> options, byte[] bytes)
            throws IOException, InterruptedException {
        return TextInputs.readInput(table, options, Input.fromFile(Files.write(directory.resolve("input"), bytes)));
    }

    private static byte[] encodeContainer(String codec, int recordCount) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (DataFileWriter<GenericRecord> writer =
                new DataFileWriter<>(new GenericDatumWriter<GenericRecord>(SCHEMA))) {
            writer.setCodec(CodecFactory.fromString(codec))
                    .setSyncInterval(2000)
                    .create(SCHEMA, bytes);
            for (int index = 0; index < recordCount; index++) {
                writer.append(createRecord(index));
            }
        }
        return bytes.toByteArray();
    }

    /** The first record has neither a candidate nor an error. */
    private static GenericRecord createRecord(int index) {
        GenericRecord candidate = new GenericData.Record(
                SCHEMA.getField("candidate").schema().getTypes().getLast());
        candidate.put("notes", Map.of("a", "b"));
        candidate.put("snr", index + 0.2f);
        GenericRecord alert = new GenericData.Record(SCHEMA);
        alert.put("cutout", ByteBuffer.wrap(new byte[] {0, -1, 10}));
        alert.put("ts", index * 1_000_000L);
        alert.put("ID", Long.MAX_VALUE - index);
        alert.put("candidate", index % 2 == 0 ? null : candidate);
        alert.put("errors", Collections.nCopies(index % 3, 0.5));
        alert.put("price", ByteBuffer.wrap(BigInteger.valueOf(-index).toByteArray()));
        alert.put("band", new GenericData.EnumSymbol(SCHEMA.getField("band").schema(), "r"));
        return alert;
    }

    private static String formatRow(int index) {
        return Instant.ofEpochSecond(index) + "|" + (Long.MAX_VALUE - index) + "|"
                + (index % 2 == 0 ? null : index + ".2") + "|" + (index % 3 == 2 ? "0.5" : null) + "|"
                + BigDecimal.valueOf(-index, 2) + "|r";
    }
}
