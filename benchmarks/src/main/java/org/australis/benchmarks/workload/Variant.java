package org.australis.benchmarks.workload;

/**
 * One of the queries A to D, with its constants.
 *
 * @param durationMillis the window size, or the tolerance of the join
 * @param minSnr the exclusive threshold on {@code snr}, or 0 for none
 */
public record Variant(Shape shape, int durationMillis, double minSnr) {
    /** The slide of query B. */
    public static final int SLIDE_MILLIS = 1000;

    /** The queries; docs/peers.md describes them. */
    public enum Shape {
        A,
        B,
        C,
        D
    }

    /** Returns the query itself for an {@code index} of 0, and otherwise one with another threshold and duration. */
    public static Variant create(Shape shape, int index) {
        int factor = 1 + index % 2;
        double minSnr = index == 0 ? 0 : 6 + index / 32.0;
        return switch (shape) {
            case A, D -> new Variant(shape, 1000 * factor, minSnr);
            case B -> new Variant(shape, 10_000 / factor, minSnr);
            // 5% of the detections have an snr above 7.5.
            case C -> new Variant(shape, 50 * factor, 7.5 + index / 32.0);
        };
    }

    /** Returns the statements that create the query and its view. */
    public String formatScript(String name) {
        String select = switch (shape) {
            case A -> """
                SELECT sky_cell, COUNT(*) AS hit_count, MAX(snr) AS peak_snr, AVG(snr) AS mean_snr, window_end AS due_ts
                FROM TABLE(TUMBLE(TABLE $input, DESCRIPTOR(ts), $duration))
                GROUP BY window_start, window_end, sky_cell""";
            case B -> """
                SELECT stream_id, COUNT(*) AS hit_count, AVG(snr) AS mean_snr, window_end AS due_ts
                FROM TABLE(HOP(TABLE $input, DESCRIPTOR(ts), INTERVAL '1' SECOND, $duration))
                GROUP BY window_start, window_end, stream_id""";
            case C -> """
                SELECT a.sky_cell, a.site AS site_a, b.site AS site_b, a.snr + b.snr AS pair_snr,
                       GREATEST(a.ts, b.ts) AS due_ts
                FROM $input a JOIN $input b
                  ON a.sky_cell = b.sky_cell AND a.site < b.site AND b.ts BETWEEN a.ts - $duration AND a.ts + $duration""";
            case D -> """
                SELECT sky_cell, COUNT(DISTINCT site) AS site_count, window_end AS due_ts
                FROM TABLE(TUMBLE(TABLE $input, DESCRIPTOR(ts), $duration))
                GROUP BY window_start, window_end, sky_cell""";
        };
        String filter = minSnr > 0 ? " WHERE snr > " + minSnr : "";
        return ("CREATE VIEW $input AS SELECT * FROM detections" + filter + ";\nCREATE QUERY " + name + " AS " + select
                        + ";\n")
                .replace("$input", name + "_input")
                .replace("$duration", "INTERVAL '" + durationMillis / 1000.0 + "' SECOND");
    }
}
