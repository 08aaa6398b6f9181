package org.australis.simulation.lifecycle;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Durations;

/** Draws the changes of tables, beside a {@link Workload}. See {@link RunContext#changesSchema}. */
final class SchemaWorkload {
    private final RunContext context;
    private final List<TableDriver> tables;
    private final ReferenceDriver reference;
    private final List<Runnable> actions = new ArrayList<>();
    private final RecreatedTableDriver recreatedTable;
    private Scheduler.Timer timer = () -> {};

    /** {@code expiringTables} have a retention of {@code retentionNanos}, which is sometimes raised. */
    SchemaWorkload(RunContext context, List<TableDriver> tables, List<String> expiringTables, long retentionNanos) {
        this.context = context;
        this.tables = tables;
        reference = new ReferenceDriver(context);
        recreatedTable = new RecreatedTableDriver(context);
        actions.addAll(Collections.nCopies(3, reference::replaceRows));
        actions.add(() -> context.drawElement(tables).addColumn());
        // The faults of the other profiles follow one partition, which must not disappear.
        if (context.profile() == Profile.MIXED || context.profile() == Profile.LOST_REPLICAS) {
            actions.add(recreatedTable::runCycle);
        }
        expiringTables.forEach(table -> actions.add(() -> context.statements()
                .runStatement(
                        () -> "ALTER TABLE " + table + " SET (retention = '"
                                + Durations.formatDuration(retentionNanos * context.drawElement(List.of(1, 1, 10)))
                                + "')",
                        _ -> {})));
    }

    ReferenceDriver getReference() {
        return reference;
    }

    /** Returns a WITH clause that omits each row with a wrong value in an added column, or nothing if there is none. */
    String formatCheckedTables() {
        List<String> items = tables.stream()
                .flatMap(table -> table.formatCheckedRows().stream())
                .toList();
        return items.isEmpty() ? "" : "WITH " + String.join(", ", items) + " ";
    }

    boolean isIdle() {
        return reference.isIdle() && recreatedTable.isIdle();
    }

    void startActions() {
        timer = context.world().schedule(context.random().nextLong(8 * Timestamps.SECOND), () -> {
            context.drawElement(actions).run();
            startActions();
        });
    }

    void stopActions() {
        timer.cancel();
    }
}
