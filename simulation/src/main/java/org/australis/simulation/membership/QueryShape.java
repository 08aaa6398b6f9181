package org.australis.simulation.membership;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.australis.core.time.Timestamps;

/** A query over one or two selections of streams, with its result as a function of the acknowledged rows. */
record QueryShape(Kind kind, Selection left, Selection right) {
    /** Longer than the short retention of {@link MembershipSimulation}. */
    private static final int WINDOW_SECONDS = 30;

    enum Kind {
        FILTER,
        WINDOW,
        UNION,
        ANTI_JOIN,
        UNION_OF_WINDOWS
    }

    /** Some streams of a table, which need not exist. */
    record Selection(String table, List<Integer> ids) {
        boolean matches(StreamClient stream) {
            return stream.getTable().equals(table) && ids.contains(stream.getId());
        }

        String formatCondition() {
            return ids.stream().map(String::valueOf).collect(Collectors.joining(", ", "stream_id IN (", ")"));
        }

        String formatFilter() {
            return "SELECT stream_id FROM " + table + " a WHERE " + formatCondition();
        }

        String formatWindow() {
            return "SELECT COUNT(*) AS row_count FROM TABLE(TUMBLE(TABLE " + table + ", DESCRIPTOR(ts), INTERVAL '"
                    + WINDOW_SECONDS + "' SECOND)) WHERE " + formatCondition() + " GROUP BY window_start, window_end";
        }

        Stream<ResultRow> selectRows(List<StreamClient> streams) {
            return streams.stream()
                    .filter(this::matches)
                    .flatMap(stream -> stream.getAcknowledgedSeconds().stream()
                            .map(second -> new ResultRow(second, stream.getId())));
        }

        Stream<ResultRow> countRows(List<StreamClient> streams, long from) {
            Map<Long, Long> countsByWindow = selectRows(streams)
                    .collect(Collectors.groupingBy(row -> row.second() / WINDOW_SECONDS, Collectors.counting()));
            return countsByWindow.entrySet().stream()
                    .filter(count -> count.getKey() * WINDOW_SECONDS * Timestamps.SECOND >= from)
                    .map(count -> new ResultRow((count.getKey() + 1) * WINDOW_SECONDS - 1, count.getValue()));
        }
    }

    /** A result time, rounded down to seconds, and the only column. */
    record ResultRow(long second, long value) {}

    boolean matches(StreamClient stream) {
        return left.matches(stream) || (kind != Kind.FILTER && kind != Kind.WINDOW && right.matches(stream));
    }

    String formatSql() {
        return switch (kind) {
            case FILTER -> left.formatFilter();
            case WINDOW -> left.formatWindow();
            case UNION -> left.formatFilter() + " UNION ALL " + right.formatFilter();
            case ANTI_JOIN ->
                left.formatFilter() + " AND NOT EXISTS (SELECT 1 FROM " + right.table()
                        + " b WHERE b.ts BETWEEN a.ts - INTERVAL '1' MILLISECOND AND a.ts AND b."
                        + right.formatCondition() + ")";
            case UNION_OF_WINDOWS -> left.formatWindow() + " UNION ALL " + right.formatWindow();
        };
    }

    /** Returns the result over {@code streams} in the order of the record, for a query that starts at {@code from}. */
    List<ResultRow> computeResult(List<StreamClient> streams, long from) {
        Stream<ResultRow> rows = switch (kind) {
            case FILTER -> left.selectRows(streams);
            case WINDOW -> left.countRows(streams, from);
            case UNION -> Stream.concat(left.selectRows(streams), right.selectRows(streams));
            case ANTI_JOIN -> {
                Set<Long> vetoedSeconds =
                        right.selectRows(streams).map(ResultRow::second).collect(Collectors.toSet());
                yield left.selectRows(streams).filter(row -> !vetoedSeconds.contains(row.second()));
            }
            case UNION_OF_WINDOWS -> Stream.concat(left.countRows(streams, from), right.countRows(streams, from));
        };
        return rows.filter(row -> row.second() * Timestamps.SECOND >= from)
                .sorted(Comparator.comparingLong(ResultRow::second).thenComparingLong(ResultRow::value))
                .toList();
    }
}
