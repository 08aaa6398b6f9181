package org.australis.core.wire;

import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import org.australis.core.AustralisException;
import org.jspecify.annotations.Nullable;

/**
 * JSON for control-plane records. Only record components are written, with snake_case names. A sealed interface
 * that has {@code JsonTypeInfo} needs no list of subtypes.
 */
public final class Json {
    public static final ObjectMapper MAPPER = JsonMapper.builder()
            .annotationIntrospector(new SealedTypeIntrospector())
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .disable(MapperFeature.AUTO_DETECT_IS_GETTERS)
            .enable(MapperFeature.REQUIRE_SETTERS_FOR_GETTERS)
            .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
            .enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
            .build();

    private Json() {}

    public static byte[] encode(Object value) {
        return encodeChunks(value).toByteArray();
    }

    /** Encodes a value of any size, with one copy of its text on the heap and no large array. */
    public static ChunkedBytes encodeChunks(Object value) {
        WireWriter writer = WireWriter.createChunked(0);
        try {
            MAPPER.writeValue(new WireOutputStream(writer), value);
        } catch (IOException exception) {
            throw new IllegalArgumentException(
                    "cannot encode " + value.getClass().getName(), exception);
        }
        return writer.toChunks();
    }

    public static <T> T decode(byte[] bytes, Class<T> type) {
        return decodeStream(new ByteArrayInputStream(bytes), type);
    }

    /** Decodes bytes that are in memory, and closes {@code input}. */
    public static <T> T decodeStream(InputStream input, Class<T> type) {
        try (input) {
            return MAPPER.readValue(input, type);
        } catch (IOException exception) {
            throw new AustralisException(
                    AustralisException.Code.CORRUPT,
                    "malformed " + type.getSimpleName() + ": " + exception.getMessage(),
                    exception);
        }
    }

    private static final class WireOutputStream extends OutputStream {
        private final WireWriter writer;

        WireOutputStream(WireWriter writer) {
            this.writer = writer;
        }

        @Override
        public void write(int value) {
            writer.writeByte(value);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
            writer.writeRaw(bytes, offset, length);
        }
    }

    private static final class SealedTypeIntrospector extends JacksonAnnotationIntrospector {
        private static final long serialVersionUID = 1L;

        @Override
        public @Nullable List<NamedType> findSubtypes(Annotated annotated) {
            Class<?>[] subtypes = annotated.getRawType().getPermittedSubclasses();
            if (subtypes == null) {
                return super.findSubtypes(annotated);
            }
            return Arrays.stream(subtypes)
                    .map(subtype -> new NamedType(subtype, subtype.getSimpleName()))
                    .toList();
        }
    }
}
