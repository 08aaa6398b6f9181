package org.australis.catalog;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.ref.SoftReference;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.australis.core.AustralisException;
import org.australis.core.wire.Json;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** One version of the value of a key. Values are deflated JSON, and are decoded on first use. */
final class CatalogEntry {
    private static final int MAX_DERIVED_VALUE_COUNT = 1024;

    private final String key;
    private final long version;
    private final byte[] value;
    private @Nullable Object decodedValue;
    private @Nullable SoftReference<Object> cachedValue;
    private @Nullable Map<Object, Object> derivedValues;
    private int jsonBytes;
    private boolean hasCurrentFormat;

    CatalogEntry(String key, long version, byte[] value) {
        this.key = key;
        this.version = version;
        this.value = value;
    }

    static byte[] encodeValue(Object value) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream output = new DeflaterOutputStream(bytes)) {
            output.write(Json.encode(value));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return bytes.toByteArray();
    }

    static CatalogEntry read(WireReader reader) {
        return new CatalogEntry(reader.readString(), reader.readVarLong(), reader.readBytes());
    }

    static void write(WireWriter writer, CatalogEntry entry) {
        writer.writeString(entry.key);
        writer.writeVarLong(entry.version);
        writer.writeBytes(entry.value);
    }

    String getKey() {
        return key;
    }

    long getVersion() {
        return version;
    }

    boolean hasSameContent(CatalogEntry other) {
        return version == other.version && Arrays.equals(value, other.value);
    }

    int getSizeBytes() {
        return key.length() + value.length;
    }

    /** Returns an equal entry that does not keep a value which was, or may yet be, converted from an earlier format. */
    synchronized CatalogEntry discardConvertedValue() {
        return hasCurrentFormat ? this : new CatalogEntry(key, version, value);
    }

    /** Synchronized because planning reads snapshots outside the event loop. {@code snapshot} contains this entry. */
    synchronized <T> T decodeValue(CatalogKind<T> kind, CatalogSnapshot snapshot) {
        Object decoded = cachedValue == null ? decodedValue : cachedValue.get();
        if (decoded == null) {
            byte[] json = inflateValue();
            jsonBytes = json.length;
            EntryMigration migration = kind.migration();
            if (migration != null) {
                ObjectNode tree = Json.decode(json, ObjectNode.class);
                hasCurrentFormat = !migration.convertValue(tree, snapshot);
                json = hasCurrentFormat ? json : Json.encode(tree);
            }
            decoded = Json.decode(json, kind.type());
            if (kind.isSoftlyCached()) {
                cachedValue = new SoftReference<>(decoded);
            } else {
                decodedValue = decoded;
            }
        }
        return kind.type().cast(decoded);
    }

    /** See {@link CatalogSnapshot#deriveValue}. Equal keys must have results of one type. */
    @SuppressWarnings("unchecked")
    synchronized <R> R deriveValue(Object derivationKey, Supplier<R> supplier) {
        if (derivedValues == null || derivedValues.size() > MAX_DERIVED_VALUE_COUNT) {
            derivedValues = new HashMap<>();
        }
        return (R) derivedValues.computeIfAbsent(derivationKey, _ -> supplier.get());
    }

    /** Returns 0 unless the entry keeps a decoded value for good. */
    synchronized int getDecodedJsonBytes() {
        return decodedValue == null ? 0 : jsonBytes;
    }

    synchronized int computeJsonBytes() {
        if (jsonBytes == 0) {
            jsonBytes = inflateValue().length;
        }
        return jsonBytes;
    }

    private byte[] inflateValue() {
        try (InputStream input = new InflaterInputStream(new ByteArrayInputStream(value))) {
            return input.readAllBytes();
        } catch (IOException exception) {
            throw new AustralisException(
                    AustralisException.Code.CORRUPT, "catalog entry " + key + " cannot be inflated", exception);
        }
    }
}
