package org.australis.client.json;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import org.australis.core.time.Timestamps;
import org.australis.protocol.feed.MissingInput;

/** Writes the fields that events and status have in common. */
final class JsonFields {
    private JsonFields() {}

    /** Writes ISO 8601 text, or null for the beginning and the end of time. */
    static void writeTimestamp(JsonGenerator generator, String name, long timestamp) throws IOException {
        boolean isSentinel = timestamp == Timestamps.BEGINNING || timestamp == Timestamps.END;
        generator.writeStringField(name, isSentinel ? null : Timestamps.format(timestamp));
    }

    static void writeEnum(JsonGenerator generator, String name, Enum<?> value) throws IOException {
        generator.writeStringField(name, value.name().toLowerCase(Locale.ROOT));
    }

    static void writeMissing(JsonGenerator generator, List<MissingInput> missing) throws IOException {
        generator.writeArrayFieldStart("missing");
        for (MissingInput input : missing) {
            generator.writeStartObject();
            writeUnlessEmpty(generator, "region", input.region());
            if (!input.sites().isEmpty()) {
                generator.writeObjectField("sites", input.sites());
            }
            if (input.includesUnknownSites()) {
                generator.writeBooleanField("unknown_sites", true);
            }
            writeUnlessEmpty(generator, "table", input.table());
            writeUnlessEmpty(generator, "fragment", input.fragment());
            writeTimestamp(generator, "since", input.since());
            writeEnum(generator, "cause", input.cause());
            generator.writeEndObject();
        }
        generator.writeEndArray();
    }

    static void writeUnlessEmpty(JsonGenerator generator, String name, String value) throws IOException {
        if (!value.isEmpty()) {
            generator.writeStringField(name, value);
        }
    }
}
