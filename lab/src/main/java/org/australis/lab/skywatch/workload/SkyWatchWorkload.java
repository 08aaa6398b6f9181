package org.australis.lab.skywatch.workload;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.core.AustralisException;
import org.australis.core.value.Durations;
import org.australis.lab.cluster.LocalClusterOptions;
import org.australis.lab.skywatch.traffic.SkyWatchTraffic;
import org.jspecify.annotations.Nullable;

/** Reads the SQL resources, which {@code lab/scripts/generate_queries.py} writes, and names the streams. */
public final class SkyWatchWorkload {
    public static final int FULL_REGION_COUNT = 12;
    public static final int FULL_QUERY_COUNT = 200;
    public static final String DETECTIONS_TABLE = "detections";
    public static final String NOTICES_TABLE = "notices";
    public static final String KNOWN_SOURCES_TABLE = "known_sources";
    public static final String NOTICE_STREAM = "0";
    public static final int NOTICE_REGION_INDEX = 0;

    private static final Pattern QUERY_HEADER =
            Pattern.compile("CREATE QUERY ((\\w+)_\\d+) WITH \\(max_delay = '(\\w+)'(.*)\\) AS");
    private static final Pattern SITE_FILTER = Pattern.compile("site IN \\(([0-9, ]+)\\)");

    private SkyWatchWorkload() {}

    /** Returns the statements that create the three tables, with the default retention if {@code retention} is null. */
    public static String formatSchemaSql(@Nullable Duration retention) {
        String sql = readResource("schema.sql");
        return retention == null
                ? sql
                : sql.replace("WITH (", "WITH (retention = '" + Durations.formatDuration(retention.toNanos()) + "', ");
    }

    /** Returns DuckDB statements that create a view for at least each of {@code queries}. */
    public static String readOracleSql(List<SkyWatchQuery> queries) {
        int lastVariant = queries.stream()
                .mapToInt(query -> QueryVariants.parseVariant(query.name()))
                .max()
                .orElse(0);
        return QueryVariants.expandScript(readResource("oracle.sql"), lastVariant + 1);
    }

    /** Returns the queries that read one of the first {@code regionCount} regions and whose name contains a match. */
    public static List<SkyWatchQuery> listQueries(int regionCount, Pattern namePattern) {
        return listQueries(regionCount, namePattern, FULL_QUERY_COUNT);
    }

    /** Like {@link #listQueries(int, Pattern)}, from {@code queryCount} queries. Those beyond the first 200 differ in constants. */
    public static List<SkyWatchQuery> listQueries(int regionCount, Pattern namePattern, int queryCount) {
        int variantCount = queryCount / FULL_QUERY_COUNT;
        if (queryCount % FULL_QUERY_COUNT != 0 || variantCount < 1 || variantCount > QueryVariants.MAX_VARIANT_COUNT) {
            throw AustralisException.invalid("the query count " + queryCount + " is not a multiple of "
                    + FULL_QUERY_COUNT + " between that and " + FULL_QUERY_COUNT * QueryVariants.MAX_VARIANT_COUNT);
        }
        List<SkyWatchQuery> queries = new ArrayList<>();
        StringBuilder sql = new StringBuilder();
        // Each query follows its own views, and an empty line separates statements.
        for (String statement : QueryVariants.expandScript(readResource("queries.sql"), variantCount)
                .split("\n\n", -1)) {
            sql.append(statement).append('\n');
            Matcher header = QUERY_HEADER.matcher(statement);
            if (header.lookingAt()) {
                QueryFamily family = QueryFamily.valueOf(header.group(2).toUpperCase(Locale.ROOT));
                queries.add(new SkyWatchQuery(
                        header.group(1),
                        family,
                        sql.toString(),
                        Durations.parseDuration(header.group(3)),
                        header.group(4).contains("scattered"),
                        listRegionIndexes(sql, regionCount)));
                sql.setLength(0);
            }
        }
        queries.removeIf(query -> query.regionIndexes().isEmpty()
                || !namePattern.matcher(query.name()).find());
        if (queries.isEmpty()) {
            throw AustralisException.invalid("no Sky Watch query that reads one of " + regionCount
                    + " regions has a name that matches '" + namePattern + "'");
        }
        return queries;
    }

    /**
     * Returns {@code query} with a whole chain in each of {@code regions}, and in its own region if it has a subscriber there.
     * With no regions, the cluster places the query.
     */
    public static SkyWatchQuery placeChains(SkyWatchQuery query, List<String> regions) {
        if (regions.isEmpty()) {
            return query;
        }
        String regionList = Stream.concat(
                        regions.stream().map(LocalClusterOptions::parseRegionIndex), listOwnRegions(query).stream())
                .distinct()
                .map(LocalClusterOptions::formatRegionName)
                .collect(Collectors.joining(","));
        return query.withOption("regions = '" + regionList + "'");
    }

    /** Returns a query like {@code query}, with other constants, and with {@code number} in its name and in those of its views. */
    public static SkyWatchQuery createFurtherQuery(SkyWatchQuery query, int number) {
        return QueryVariants.createFurtherQuery(query, number);
    }

    private static List<Integer> listOwnRegions(SkyWatchQuery query) {
        return query.family() == QueryFamily.SITE_CLUSTER ? query.regionIndexes() : List.of();
    }

    private static List<Integer> listRegionIndexes(CharSequence sql, int regionCount) {
        Matcher filter = SITE_FILTER.matcher(sql);
        if (!filter.find()) {
            return IntStream.range(0, regionCount).boxed().toList();
        }
        return Arrays.stream(filter.group(1).split(", ", -1))
                .map(site -> Integer.parseInt(site) / SkyWatchTraffic.SITES_PER_REGION)
                .filter(regionIndex -> regionIndex < regionCount)
                .distinct()
                .sorted()
                .toList();
    }

    public static List<Integer> listSites(int regionIndex) {
        int firstSite = regionIndex * SkyWatchTraffic.SITES_PER_REGION;
        return IntStream.range(firstSite, firstSite + SkyWatchTraffic.SITES_PER_REGION)
                .boxed()
                .toList();
    }

    public static List<String> listStreamNames(int site) {
        return listStreamNames(site, SkyWatchTraffic.BEAMS_PER_SITE);
    }

    public static List<String> listStreamNames(int site, int beamsPerSite) {
        return IntStream.range(site * beamsPerSite, (site + 1) * beamsPerSite)
                .mapToObj(Integer::toString)
                .toList();
    }

    /** Returns the statements that create the streams of one region. */
    public static String formatStreamSql(int regionIndex) {
        return formatStreamSql(regionIndex, SkyWatchTraffic.BEAMS_PER_SITE);
    }

    public static String formatStreamSql(int regionIndex, int beamsPerSite) {
        String region = LocalClusterOptions.formatRegionName(regionIndex);
        StringBuilder sql = new StringBuilder();
        for (int site : listSites(regionIndex)) {
            for (String stream : listStreamNames(site, beamsPerSite)) {
                sql.append("CREATE STREAM '%s' INTO %s WITH (region = '%s', site = '%s');\n"
                        .formatted(stream, DETECTIONS_TABLE, region, site));
            }
        }
        if (regionIndex == NOTICE_REGION_INDEX) {
            sql.append("CREATE STREAM '%s' INTO %s WITH (region = '%s');\n"
                    .formatted(NOTICE_STREAM, NOTICES_TABLE, region));
        }
        return sql.toString();
    }

    /** Returns the two regions in which every query has a subscriber: r01 and the one opposite it on the ring. */
    public static List<Integer> listMainSubscriberRegions(int regionCount) {
        return Stream.of(0, regionCount / 2).distinct().toList();
    }

    public static List<Integer> listSubscriberRegions(SkyWatchQuery query, int regionCount) {
        return Stream.concat(listMainSubscriberRegions(regionCount).stream(), listOwnRegions(query).stream())
                .distinct()
                .toList();
    }

    private static String readResource(String name) {
        try (InputStream input = Objects.requireNonNull(SkyWatchWorkload.class.getResourceAsStream(name), name)) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
