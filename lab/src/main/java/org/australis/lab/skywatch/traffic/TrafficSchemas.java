package org.australis.lab.skywatch.traffic;

import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;

/** The schemas of the generated batches. They equal the tables of the Sky Watch {@code schema.sql}. */
public final class TrafficSchemas {
    private static final Field TIME = new Field("ts", new DataType(DataType.Kind.TIMESTAMP, 6, 0, false));

    public static final Schema DETECTIONS = Schema.of(
            TIME,
            new Field("stream_id", DataType.INT),
            new Field("site", DataType.INT),
            new Field("sky_cell", DataType.INT),
            new Field("ra", DataType.DOUBLE),
            new Field("decl", DataType.DOUBLE),
            new Field("dm", DataType.DOUBLE),
            new Field("snr", DataType.DOUBLE),
            new Field("width_ms", DataType.DOUBLE));

    public static final Schema NOTICES = Schema.of(
            TIME,
            new Field("stream_id", DataType.INT),
            new Field("notice_id", DataType.BIGINT),
            new Field("sky_cell", DataType.INT),
            new Field("ra", DataType.DOUBLE),
            new Field("decl", DataType.DOUBLE),
            new Field("radius", DataType.DOUBLE));

    public static final Schema KNOWN_SOURCES =
            Schema.of(new Field("sky_cell", DataType.INT), new Field("dm", DataType.DOUBLE));

    private TrafficSchemas() {}
}
