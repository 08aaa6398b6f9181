package org.australis.simulation.membership;

import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.australis.core.time.Timestamps;

/** A query over one or two selections of streams, with its result as a function of the acknowledged rows. */
public record QueryShape(Kind kind, Selection left, Selection right) {
    /** Longer than the short retention of {@link MembershipSimulation}. */
    public static final int WINDOW_SECONDS = 30;

    static final String VERSION_TABLE = "labels";

    private static final int SLIDE_SECONDS = 5;

    public enum Kind {
        /** Has the rows of {@link #FILTER}, and reads the versions of {@link #VERSION_TABLE}. */
        TEMPORAL_JOIN,
        FILTER,
        WINDOW,
        UNION,
        ANTI_JOIN,
        UNION_OF_WINDOWS,
        /** Counts the rows of each stream in overlapping windows, so that its stage can be partitioned. */
        HOP,
        /** Keeps 2 kB of state for each pair of a stream's rows with one time, whose column {@code amount} numbers them. */
        DISTINCT_PAIRS
    }

    /** Some streams of a table, which need not exist. */
    public record Selection(String table, List<Integer> ids) {
        public static Selection drawSelection(RandomGenerator random, String table, int streamCount) {
            return new Selection(
                    table,
                    random.ints(random.nextInt(1, 7), 1, streamCount + 1)
                            .distinct()
                            .sorted()
                            .boxed()
                            .toList());
        }

        boolean matches(StreamRows stream) {
            return stream.getTable().equals(table) && ids.contains(stream.getId());
        }

        String formatCondition() {
            return ids.stream().map(String::valueOf).collect(Collectors.joining(", ", "stream_id IN (", ")"));
        }

        String formatFilter() {
            return "SELECT stream_id FROM " + table + " a WHERE " + formatCondition();
        }

        String formatTemporalJoin() {
            return "SELECT stream_id FROM " + table + " a LEFT JOIN " + VERSION_TABLE
                    + " FOR SYSTEM_TIME AS OF a.ts AS b ON b.id = a.stream_id WHERE " + formatCondition();
        }

        String formatWindow() {
            return "SELECT COUNT(*) AS row_count FROM TABLE(TUMBLE(TABLE " + table + ", DESCRIPTOR(ts), INTERVAL '"
                    + WINDOW_SECONDS + "' SECOND)) WHERE " + formatCondition() + " GROUP BY window_start, window_end";
        }

        String formatHop() {
            return "SELECT COUNT(*) AS row_count FROM TABLE(HOP(TABLE " + table + ", DESCRIPTOR(ts), INTERVAL '"
                    + SLIDE_SECONDS + "' SECOND, INTERVAL '" + WINDOW_SECONDS + "' SECOND)) WHERE " + formatCondition()
                    + " GROUP BY window_start, window_end, stream_id";
        }

        String formatDistinctPairs() {
            return "WITH pairs AS (SELECT a.ts, LPAD(CAST(a.amount * 1000 + b.amount AS VARCHAR), 2000, 'x') AS label FROM "
                    + table + " a JOIN " + table + " b ON a.ts = b.ts AND a.stream_id = b.stream_id WHERE a."
                    + formatCondition() + " AND b." + formatCondition()
                    + ") SELECT COUNT(*) * 1000 + COUNT(DISTINCT label) FROM TABLE(TUMBLE(TABLE pairs, DESCRIPTOR(ts), INTERVAL '"
                    + WINDOW_SECONDS + "' SECOND)) GROUP BY window_start, window_end";
        }

        Stream<ResultRow> countHopRows(List<? extends StreamRows> streams, long from) {
            Stream<ResultRow> windowStarts = selectRows(streams)
                    .flatMap(row -> LongStream.range(0, WINDOW_SECONDS / SLIDE_SECONDS)
                            .mapToObj(index -> new ResultRow(
                                    (row.second() / SLIDE_SECONDS - index) * SLIDE_SECONDS, row.value())));
            return countDuplicates(windowStarts.filter(row -> row.second() * Timestamps.SECOND >= from))
                    .map(row -> new ResultRow(row.second() + WINDOW_SECONDS - 1, row.value()));
        }

        Stream<ResultRow> countPairs(List<? extends StreamRows> streams, long from) {
            Map<Long, LongSummaryStatistics> pairCountsByWindow = countDuplicates(selectRows(streams))
                    .collect(Collectors.groupingBy(
                            row -> row.second() / WINDOW_SECONDS,
                            Collectors.summarizingLong(row -> row.value() * row.value())));
            return pairCountsByWindow.entrySet().stream()
                    .filter(counts -> counts.getKey() * WINDOW_SECONDS * Timestamps.SECOND >= from)
                    .map(counts -> new ResultRow(
                            (counts.getKey() + 1) * WINDOW_SECONDS - 1,
                            counts.getValue().getSum() * 1000
                                    + counts.getValue().getMax()));
        }

        /** Returns the second of each distinct row, with the number of its occurrences. */
        private static Stream<ResultRow> countDuplicates(Stream<ResultRow> rows) {
            return rows.collect(Collectors.groupingBy(row -> row, Collectors.counting())).entrySet().stream()
                    .map(count -> new ResultRow(count.getKey().second(), count.getValue()));
        }

        Stream<ResultRow> selectRows(List<? extends StreamRows> streams) {
            return streams.stream()
                    .filter(this::matches)
                    .flatMap(stream -> stream.getAcknowledgedSeconds().stream()
                            .map(second -> new ResultRow(second, stream.getId())));
        }

        Stream<ResultRow> countRows(List<? extends StreamRows> streams, long from) {
            Map<Long, Long> countsByWindow = selectRows(streams)
                    .collect(Collectors.groupingBy(row -> row.second() / WINDOW_SECONDS, Collectors.counting()));
            return countsByWindow.entrySet().stream()
                    .filter(count -> count.getKey() * WINDOW_SECONDS * Timestamps.SECOND >= from)
                    .map(count -> new ResultRow((count.getKey() + 1) * WINDOW_SECONDS - 1, count.getValue()));
        }
    }

    /** A result time, rounded down to seconds, and the only column. */
    public record ResultRow(long second, long value) {}

    public boolean matches(StreamRows stream) {
        return left.matches(stream)
                || ((kind == Kind.UNION || kind == Kind.ANTI_JOIN || kind == Kind.UNION_OF_WINDOWS)
                        && right.matches(stream));
    }

    public long computeResultTime(ResultRow row) {
        boolean hasWindows =
                kind != Kind.TEMPORAL_JOIN && kind != Kind.FILTER && kind != Kind.UNION && kind != Kind.ANTI_JOIN;
        return row.second() * Timestamps.SECOND + (hasWindows ? Timestamps.SECOND - 1 : 0);
    }

    public String formatSql() {
        return switch (kind) {
            case TEMPORAL_JOIN -> left.formatTemporalJoin();
            case FILTER -> left.formatFilter();
            case WINDOW -> left.formatWindow();
            case UNION -> left.formatFilter() + " UNION ALL " + right.formatFilter();
            case ANTI_JOIN ->
                left.formatFilter() + " AND NOT EXISTS (SELECT 1 FROM " + right.table()
                        + " b WHERE b.ts BETWEEN a.ts - INTERVAL '1' MILLISECOND AND a.ts AND b."
                        + right.formatCondition() + ")";
            case UNION_OF_WINDOWS -> left.formatWindow() + " UNION ALL " + right.formatWindow();
            case HOP -> left.formatHop();
            case DISTINCT_PAIRS -> left.formatDistinctPairs();
        };
    }

    /** Returns the result over {@code streams} in the order of the record, for a query that starts at {@code from}. */
    public List<ResultRow> computeResult(List<? extends StreamRows> streams, long from) {
        Stream<ResultRow> rows = switch (kind) {
            case TEMPORAL_JOIN, FILTER -> left.selectRows(streams);
            case WINDOW -> left.countRows(streams, from);
            case UNION -> Stream.concat(left.selectRows(streams), right.selectRows(streams));
            case ANTI_JOIN -> {
                Set<Long> vetoedSeconds =
                        right.selectRows(streams).map(ResultRow::second).collect(Collectors.toSet());
                yield left.selectRows(streams).filter(row -> !vetoedSeconds.contains(row.second()));
            }
            case UNION_OF_WINDOWS -> Stream.concat(left.countRows(streams, from), right.countRows(streams, from));
            case HOP -> left.countHopRows(streams, from);
            case DISTINCT_PAIRS -> left.countPairs(streams, from);
        };
        return rows.filter(row -> computeResultTime(row) >= from)
                .sorted(Comparator.comparingLong(ResultRow::second).thenComparingLong(ResultRow::value))
                .toList();
    }
}
