package org.australis.dataflow.step;

import java.util.List;
import java.util.stream.Collectors;

/** The expression evaluations that have failed in the scans of one stage, according to one of its replicas. */
public record ScanErrors(Source source, long count) {
    /** One scan of a query over the streams of one region. */
    public record Source(long queryId, int scan, String region) {}

    /** Returns the errors of a query. Several members may scan the same rows, so each source has its largest count. */
    public static long countErrors(List<ScanErrors> reports, long queryId) {
        return reports.stream()
                .filter(report -> report.source().queryId() == queryId)
                .collect(Collectors.toMap(ScanErrors::source, ScanErrors::count, Math::max))
                .values()
                .stream()
                .mapToLong(Long::longValue)
                .sum();
    }
}
