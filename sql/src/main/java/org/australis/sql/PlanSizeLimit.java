package org.australis.sql;

import com.fasterxml.jackson.core.StreamWriteConstraints;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.australis.core.AustralisException;
import org.australis.core.wire.Json;
import org.australis.engine.plan.QueryPlan;

/** Measures the JSON of a plan without storing it. Every node holds and decodes that JSON. */
final class PlanSizeLimit extends OutputStream {
    private static final int MAX_JSON_BYTES = 16 << 20;

    /** The levels of the catalog entry and the messages that enclose a plan. */
    private static final int ENCLOSING_LEVEL_COUNT = 8;

    private long byteCount;

    private PlanSizeLimit() {}

    /** Throws LIMIT_EXCEEDED if the JSON is too long, or too deeply nested to be read. */
    static void checkPlan(QueryPlan plan) {
        Object value = plan;
        for (int level = 0; level < ENCLOSING_LEVEL_COUNT; level++) {
            value = List.of(value);
        }
        try {
            Json.MAPPER.writeValue(new PlanSizeLimit(), value);
        } catch (IOException exception) {
            throw new AustralisException(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    "the stored plan would have more than " + MAX_JSON_BYTES + " bytes or "
                            + StreamWriteConstraints.DEFAULT_MAX_DEPTH + " levels of JSON",
                    exception);
        }
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[1], 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        byteCount += length;
        if (byteCount > MAX_JSON_BYTES) {
            throw new IOException("the JSON exceeds " + MAX_JSON_BYTES + " bytes");
        }
    }
}
