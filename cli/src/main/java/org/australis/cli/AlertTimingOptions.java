package org.australis.cli;

import java.io.PrintWriter;
import java.time.Duration;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.AdminMethods.QueryDescription;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code subscribe} and {@code publish} that replace a query's alert timing, as a mixin. */
final class AlertTimingOptions {
    @Option(
            names = "--withdraw-after",
            paramLabel = "DURATION",
            converter = Converters.DurationConverter.class,
            description = "Withdraw an alert once the stable record is DURATION past its result time without its id."
                    + " Default: as far as a correction can move it, by the query's plan.")
    @Nullable
    Duration withdrawalDelay;

    @Option(
            names = "--forget-after",
            paramLabel = "DURATION",
            converter = Converters.DurationConverter.class,
            description = "Allow an id to be forgotten, and so to be new again, DURATION after its last row."
                    + " Default: once the query's key cannot recur.")
    @Nullable
    Duration idRetention;

    private boolean hasReportedUnboundedDelay;

    boolean isSpecified() {
        return withdrawalDelay != null || idRetention != null;
    }

    @Nullable
    Long findWithdrawalDelayNanos() {
        return withdrawalDelay == null ? null : withdrawalDelay.toNanos();
    }

    @Nullable
    Long findIdRetentionNanos() {
        return idRetention == null ? null : idRetention.toNanos();
    }

    /** Says once if an open session of {@code query} delays its withdrawals. */
    void reportUnboundedDelay(QueryDescription query, PrintWriter errors) {
        if (!hasReportedUnboundedDelay
                && withdrawalDelay == null
                && query.alertTiming().withdrawalDelayNanos() == Timestamps.END) {
            hasReportedUnboundedDelay = true;
            errors.println(query.name()
                    + ": an alert is withdrawn only after all sessions that were open at its time have ended;"
                    + " to wait for a fixed time instead, pass --withdraw-after");
        }
    }
}
