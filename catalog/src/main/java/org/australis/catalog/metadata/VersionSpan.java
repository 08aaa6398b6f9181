package org.australis.catalog.metadata;

import org.australis.core.time.Timestamps;

/**
 * The result times {@code [from, to)} for which one version of a query produces the record.
 *
 * @param predecessor the name of the entry of the version that ends at {@code from}, or empty
 * @param inputFrom the time before which input cannot affect the output in the span
 * @param isRecomputed whether an earlier version with the same plan may have delivered output in the span
 */
public record VersionSpan(String predecessor, long inputFrom, long from, long to, boolean isRecomputed) {
    /** The span of a query that has never been replaced. */
    public static final VersionSpan UNLIMITED =
            new VersionSpan("", Timestamps.BEGINNING, Timestamps.BEGINNING, Timestamps.END, false);
}
