package org.australis.runtime;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.dataformat.yaml.YAMLGenerator;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;
import org.australis.core.AustralisException;

/** Reads and writes the YAML files that users edit. Their keys are in snake case. */
final class YamlFiles {
    private static final ObjectMapper YAML = YAMLMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .disable(YAMLGenerator.Feature.WRITE_DOC_START_MARKER)
            .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
            .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
            .enable(
                    DeserializationFeature.ACCEPT_SINGLE_VALUE_AS_ARRAY,
                    DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .defaultPropertyInclusion(
                    JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS))
            .build();

    private YamlFiles() {}

    static void writeValue(Path file, Object value) throws IOException {
        Files.writeString(file, YAML.writeValueAsString(value));
    }

    /** Parses {@code file} and applies {@code converter}. A syntax error, or an error of the converter, names the file. */
    static <T, R> R readValue(Path file, Class<T> type, Function<T, R> converter) throws IOException {
        try {
            return converter.apply(YAML.readValue(Files.readString(file), type));
        } catch (JsonProcessingException exception) {
            JsonLocation location = exception.getLocation();
            String position = location == null ? "" : ":" + location.getLineNr() + ":" + location.getColumnNr();
            throw AustralisException.invalid(file + position + ": " + exception.getOriginalMessage());
        } catch (AustralisException exception) {
            throw AustralisException.invalid(file + ": " + exception.getMessage());
        }
    }
}
