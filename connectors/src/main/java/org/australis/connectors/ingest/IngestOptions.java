package org.australis.connectors.ingest;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How input is sent.
 *
 * @param layoutOptions overrides of the table's delimiter, columns, null, comment and set options
 * @param streams the streams that the input covers, or empty for those that its rows name
 * @param unbounded whether rows are sent before the input ends. Otherwise it is read whole and sorted.
 * @param maxDisorderNanos how far a row of unbounded input may be behind the latest row before it
 * @param speed event time per wall-clock time, or infinity to send as fast as the cluster acknowledges
 * @param finalBoundary the boundary that the streams reach at the end at least; {@code Timestamps.END} closes them
 * @param spoolRoot where unbounded input is spooled and the spools of earlier runs are found, or null for neither
 */
public record IngestOptions(
        Map<String, String> layoutOptions,
        List<String> streams,
        boolean unbounded,
        long maxDisorderNanos,
        double speed,
        long finalBoundary,
        @Nullable Path spoolRoot) {}
