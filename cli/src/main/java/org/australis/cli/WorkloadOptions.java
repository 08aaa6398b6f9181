package org.australis.cli;

import java.util.List;
import java.util.regex.Pattern;
import org.australis.lab.skywatch.workload.SkyWatchQuery;
import org.australis.lab.skywatch.workload.SkyWatchWorkload;
import picocli.CommandLine.Option;

/** The options that select Sky Watch traffic and queries, as a mixin. */
final class WorkloadOptions {
    @Option(names = "--seed", paramLabel = "N", description = "The seed of the traffic and faults. Default: 1.")
    long seed = 1;

    @Option(names = "--rate", paramLabel = "N", description = "Tuples per second of all sites. Default: 400000.")
    int rate = 400_000;

    @Option(names = "--regions", paramLabel = "N", description = "Regions, of 5 sites each. Default: 12.")
    int regionCount = SkyWatchWorkload.FULL_REGION_COUNT;

    @Option(
            names = "--queries",
            paramLabel = "REGEX",
            description = "Run only the queries whose name contains a match, such as 'beam_health|_00'.")
    Pattern queryPattern = Pattern.compile("");

    @Option(
            names = "--query-count",
            paramLabel = "N",
            description = "A multiple of 200. Further queries differ from the first 200 in constants. Default: 200.")
    int queryCount = SkyWatchWorkload.FULL_QUERY_COUNT;

    List<SkyWatchQuery> listQueries() {
        return SkyWatchWorkload.listQueries(regionCount, queryPattern, queryCount);
    }
}
