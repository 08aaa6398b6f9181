package org.australis.catalog;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.util.Map;
import java.util.TreeMap;
import org.australis.core.io.BootMemory;
import org.australis.core.wire.Json;
import org.jspecify.annotations.Nullable;

/** A named part of a node's boot memory. */
public record BootMemorySection(BootMemory memory, String name) implements BootMemory {
    private static final int FORMAT_VERSION = 2;

    @JsonIgnoreProperties(ignoreUnknown = true)
    record Content(int version, Map<String, byte[]> sections) {}

    @Override
    public byte @Nullable [] read() {
        return readSections().get(name);
    }

    @Override
    public void write(byte[] value) {
        Map<String, byte[]> sections = new TreeMap<>(readSections());
        sections.put(name, value);
        memory.write(Json.encode(new Content(FORMAT_VERSION, sections)));
    }

    private Map<String, byte[]> readSections() {
        byte[] stored = memory.read();
        Content content = stored == null ? null : Json.decode(stored, Content.class);
        return content == null || content.version() != FORMAT_VERSION ? Map.of() : content.sections();
    }
}
