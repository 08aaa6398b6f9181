package org.australis.sql.statement;

import java.util.List;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.Placement;
import org.australis.sql.syntax.Token;
import org.australis.sql.time.TimeBounds;

/** Reads the options of CREATE QUERY and CREATE MATERIALIZED VIEW that shape the plan. */
final class PlannerOptionParser {
    private static final int MAX_PARALLELISM = 256;

    private PlannerOptionParser() {}

    static PlannerOptions parseOptions(OptionList options, boolean isMaterializedView) {
        if (isMaterializedView) {
            refuseOption(options, "key", "a materialized view is identified by its GROUP BY or PARTITION BY keys");
            refuseOption(
                    options,
                    "retention",
                    "the current rows of a materialized view are read from its whole record; use emit_interval to keep that small");
        } else {
            refuseOption(options, "emit_interval", "it applies only to a MATERIALIZED VIEW");
        }
        String stateTtl = options.findText("state_ttl");
        return new PlannerOptions(
                options.getChoice("placement", List.of(Placement.values())),
                options.getInteger("parallelism", 1, MAX_PARALLELISM),
                stateTtl == null
                        ? null
                        : stateTtl.equalsIgnoreCase("unlimited")
                                ? Timestamps.END
                                : options.getDuration("state_ttl", 0, TimeBounds.MAX_DURATION),
                isMaterializedView ? options.getDuration("emit_interval", 0, TimeBounds.MAX_DURATION) : null);
    }

    private static void refuseOption(OptionList options, String name, String cause) {
        Token value = options.findValue(name);
        if (value != null) {
            throw value.position().createError("option " + name + " is not allowed here: " + cause);
        }
    }
}
