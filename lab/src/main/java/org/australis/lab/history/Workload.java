package org.australis.lab.history;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.australis.core.time.Timestamps;
import org.australis.lab.cluster.LocalClusterOptions;

/**
 * The seeded input. Each region has two sites of two streams. Times are whole milliseconds, so ties and rows on the
 * edges of windows and intervals are frequent. Some rows are exact duplicates, and some segments are empty.
 *
 * @param rate the mean number of rows per second, over all sites
 */
record Workload(long seed, int rate, int regionCount) {
    static final String TABLE = "events";
    /** 2021-05-03T00:00:00Z. It must be in the past, or the cluster refuses the input and trims none of it. */
    static final long START_TIME = 1_620_000_000L * Timestamps.SECOND;

    static final long TICK_DURATION = 100 * Timestamps.MILLISECOND;
    /** Most queries read only the items below this one, so that the size of their output is independent of the rate. */
    static final int WATCHED_ITEM_COUNT = 100;

    /** The name of one more site, and of its stream. It is paused for the whole load, so no query may wait for it. */
    private static final String PAUSED_SITE = "999";

    static final String CLOSE_PAUSED_SITE = "ALTER SITE '" + PAUSED_SITE + "' CLOSE";

    private static final int SITES_PER_REGION = 2;
    private static final int ROWS_PER_ITEM_AND_SECOND = 4;

    int countSites() {
        return SITES_PER_REGION * regionCount;
    }

    /** Returns the site that sends over HTTP. The others use the Java client. */
    int getHttpSite() {
        return countSites() - 1;
    }

    static String getRegion(int site) {
        return LocalClusterOptions.formatRegionName(site / SITES_PER_REGION);
    }

    static List<Integer> listStreams(int site) {
        return List.of(2 * site, 2 * site + 1);
    }

    List<Integer> listSites(long siteMask) {
        return IntStream.range(0, countSites())
                .filter(site -> (siteMask & (1L << site)) != 0)
                .boxed()
                .toList();
    }

    static long getTickStart(int tick) {
        return START_TIME + tick * TICK_DURATION;
    }

    static long truncateToSecond(long time) {
        return time / Timestamps.SECOND * Timestamps.SECOND;
    }

    static String formatTime(long time) {
        return time == Timestamps.BEGINNING || time == Timestamps.END
                ? Timestamps.format(time)
                : formatElapsed(time - START_TIME);
    }

    static String formatElapsed(long elapsed) {
        return String.format(Locale.ROOT, "%.3f s", elapsed / 1e9);
    }

    String formatDefinitions(Duration retention) {
        StringBuilder script = new StringBuilder("""
                CREATE TABLE events (ts TIMESTAMP(6) NOT NULL, stream_id INT NOT NULL, site INT NOT NULL,
                    id BIGINT NOT NULL, item INT NOT NULL, amount INT NOT NULL)
                  WITH (time_column = 'ts', stream_column = 'stream_id', site_column = 'site', retention = '%ss');
                CREATE STREAM '%s' INTO events WITH (region = 'r02', site = '%s', paused = true);
                """.formatted(retention.toSeconds(), PAUSED_SITE, PAUSED_SITE));
        for (int site = 0; site < countSites(); site++) {
            for (int stream : listStreams(site)) {
                script.append("CREATE STREAM '" + stream + "' INTO events WITH (region = '" + getRegion(site)
                        + "', site = '" + site + "');\n");
            }
        }
        return script.toString();
    }

    /** Returns a site's rows of one tick, in no order. */
    List<InputRow> generateRows(int site, int tick) {
        SplittableRandom random = new SplittableRandom(new SplittableRandom(seed).nextLong() + tick * 64L + site);
        int meanRowCount = Math.max(1, (int) (rate * TICK_DURATION / Timestamps.SECOND / countSites()));
        int rowCount = random.nextInt(50) == 0 ? 0 : random.nextInt(2 * meanRowCount + 1);
        int itemCount = Math.max(WATCHED_ITEM_COUNT, rate / ROWS_PER_ITEM_AND_SECOND);
        List<InputRow> rows = new ArrayList<>();
        while (rows.size() < rowCount) {
            InputRow row = new InputRow(
                    getTickStart(tick)
                            + random.nextLong(TICK_DURATION / Timestamps.MILLISECOND) * Timestamps.MILLISECOND,
                    listStreams(site).get(random.nextInt(2)),
                    site,
                    random.nextLong(1L << 32, 1L << 40),
                    random.nextInt(itemCount),
                    random.nextInt(1000));
            rows.addAll(Collections.nCopies(random.nextInt(100) == 0 ? 2 : 1, row));
        }
        return rows;
    }
}
