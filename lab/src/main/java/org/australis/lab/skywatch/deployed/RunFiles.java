package org.australis.lab.skywatch.deployed;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.DataFormatException;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.PackedHistogram;
import org.australis.core.AustralisException;
import org.australis.core.wire.Json;

/**
 * The compressed JSON files that the steps of one run exchange. Each begins with a line of the format's version and the run's
 * parameters, so that a file of another run is refused.
 */
record RunFiles(Path directory, String parameters) {
    private static final int FORMAT_VERSION = 2;
    private static final String SUFFIX = ".jsonl.gz";
    private static final ObjectMapper MAPPER = Json.MAPPER
            .copy()
            .registerModule(new SimpleModule()
                    .addSerializer(Histogram.class, new HistogramSerializer())
                    .addDeserializer(Histogram.class, new HistogramDeserializer()));

    /** The file appears only when it is complete. */
    Path writeFile(String name, Object content) throws IOException {
        Path temporaryFile = directory.resolve(name + ".tmp");
        try (Writer writer = new OutputStreamWriter(
                new GZIPOutputStream(Files.newOutputStream(temporaryFile)), StandardCharsets.UTF_8)) {
            writer.write(formatHeader() + "\n");
            MAPPER.writeValue(writer, content);
        }
        return Files.move(temporaryFile, directory.resolve(name + SUFFIX), StandardCopyOption.ATOMIC_MOVE);
    }

    <T> T readFile(String name, Class<T> type) throws IOException {
        return readContent(directory.resolve(name + SUFFIX), type);
    }

    /** Reads the files whose names start with {@code prefix}, in the directory or below it, in the order of their names. */
    <T> List<T> readFiles(String prefix, Class<T> type) throws IOException {
        List<T> contents = new ArrayList<>();
        try (Stream<Path> files = Files.walk(directory)) {
            for (Path file : files.sorted(
                            Comparator.comparing(Path::getFileName, Comparator.nullsFirst(Comparator.naturalOrder())))
                    .toList()) {
                String name = String.valueOf(file.getFileName());
                if (name.startsWith(prefix) && name.endsWith(SUFFIX)) {
                    contents.add(readContent(file, type));
                }
            }
        }
        return contents;
    }

    private <T> T readContent(Path file, Class<T> type) throws IOException {
        try (BufferedReader reader = new BufferedReader(
                new InputStreamReader(new GZIPInputStream(Files.newInputStream(file)), StandardCharsets.UTF_8))) {
            String header = reader.readLine();
            if (!formatHeader().equals(header)) {
                throw AustralisException.invalid(
                        file + " is from the run " + header + ", but the options describe " + formatHeader());
            }
            return MAPPER.readValue(reader, type);
        }
    }

    private String formatHeader() {
        return "\"format " + FORMAT_VERSION + ", " + parameters + "\"";
    }

    private static final class HistogramSerializer extends JsonSerializer<Histogram> {
        @Override
        public void serialize(Histogram histogram, JsonGenerator generator, SerializerProvider provider)
                throws IOException {
            ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
            generator.writeBinary(buffer.array(), 0, histogram.encodeIntoCompressedByteBuffer(buffer));
        }
    }

    private static final class HistogramDeserializer extends JsonDeserializer<Histogram> {
        @Override
        public Histogram deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            try {
                return PackedHistogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(parser.getBinaryValue()), 0);
            } catch (DataFormatException exception) {
                throw new IOException("malformed histogram", exception);
            }
        }
    }
}
