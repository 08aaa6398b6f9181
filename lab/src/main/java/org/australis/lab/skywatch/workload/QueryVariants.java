package org.australis.lab.skywatch.workload;

import java.math.BigDecimal;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Derives further sets of queries from the 200. Variant {@code v} adds {@code 100 * v} to the number in each name, and raises each
 * threshold on {@code snr}, {@code dm} and {@code width_ms} by {@code v} times 0.1%, so that no two queries are equal.
 */
final class QueryVariants {
    static final int MAX_VARIANT_COUNT = 100;

    private static final Pattern QUERY_NUMBER = Pattern.compile("(?<=[a-z])_(\\d\\d)(?!\\d)");
    private static final Pattern ANY_QUERY_NUMBER = Pattern.compile("(?<=[a-z])_\\d{2,}");
    private static final Pattern THRESHOLD =
            Pattern.compile("\\b((?:snr|dm|width_ms)\\)? (?:[<>]|BETWEEN) )(\\d+(?:\\.\\d+)?)");

    private QueryVariants() {}

    /** Returns the statements of the first {@code variantCount} variants, separated by empty lines. Variant 0 is {@code sql}. */
    static String expandScript(String sql, int variantCount) {
        return IntStream.range(0, variantCount)
                .mapToObj(variant -> variant == 0 ? sql.strip() : createVariant(sql.strip(), variant))
                .collect(Collectors.joining("\n\n"));
    }

    static int parseVariant(String queryName) {
        return Integer.parseInt(queryName.substring(queryName.lastIndexOf('_') + 1)) / 100;
    }

    private static String createVariant(String sql, int variant) {
        return scaleThresholds(
                QUERY_NUMBER.matcher(sql).replaceAll("_" + variant + "$1"), BigDecimal.valueOf(1000L + variant, 3));
    }

    /** Returns a variant of {@code query} whose names and thresholds differ from those of all sets, and for each {@code number}. */
    static SkyWatchQuery createFurtherQuery(SkyWatchQuery query, int number) {
        String replacement = "$0_further" + number;
        return new SkyWatchQuery(
                ANY_QUERY_NUMBER.matcher(query.name()).replaceAll(replacement),
                query.family(),
                scaleThresholds(
                        ANY_QUERY_NUMBER.matcher(query.sql()).replaceAll(replacement),
                        BigDecimal.valueOf(1_000_001L + number % 999, 6)),
                query.maxDelayNanos(),
                query.scattered(),
                query.regionIndexes());
    }

    private static String scaleThresholds(String sql, BigDecimal factor) {
        return THRESHOLD
                .matcher(sql)
                .replaceAll(match -> match.group(1)
                        + new BigDecimal(match.group(2)).multiply(factor).toPlainString());
    }
}
