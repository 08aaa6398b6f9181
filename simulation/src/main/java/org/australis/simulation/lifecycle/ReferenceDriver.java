package org.australis.simulation.lifecycle;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.AdminMethods;

/** The operator of a reference table, whose only row has the number of its replacements. One replacement runs at a time. */
final class ReferenceDriver {
    static final String TABLE = "generations";

    private final RunContext context;
    private final List<RowsReplacement> replacements = new ArrayList<>();
    private boolean isReplacing;

    ReferenceDriver(RunContext context) {
        this.context = context;
        if (context.changesSchema()) {
            context.cluster().executeSql("CREATE REFERENCE TABLE " + TABLE + " (generation INT NOT NULL)");
            context.cluster().await(context.cluster().getAdmin().loadReferenceTable(TABLE, createRows(0)));
        }
    }

    boolean isIdle() {
        return !isReplacing;
    }

    /** Returns the finished replacements. That of generation n has the index n - 1. */
    List<RowsReplacement> getReplacements() {
        return replacements;
    }

    void replaceRows() {
        if (!isReplacing) {
            isReplacing = true;
            sendRows(replacements.size() + 1, context.world().getTime(), false);
        }
    }

    /** Repeats the request after UNAVAILABLE, as {@code australis ingest} does. */
    private void sendRows(int generation, long requestTime, boolean hasTimedOut) {
        context.logEvent("replace " + TABLE + " by generation " + generation);
        Futures.addCallbacks(
                context.statements().drawClient().replaceReferenceTable(TABLE, createRows(generation), null),
                response -> {
                    List<String> messages = response.results().stream()
                            .map(AdminMethods.StatementResult::message)
                            .toList();
                    context.logEvent("  generation " + generation + ": " + messages);
                    Map<String, Long> boundariesByQuery = messages.stream()
                            .skip(1)
                            .collect(Collectors.toMap(
                                    message -> message.split(" ", -1)[1], RunContext::parseFinalTimestamp));
                    addReplacement(new RowsReplacement(
                            generation, requestTime, context.world().getTime(), true, hasTimedOut, boundariesByQuery));
                },
                error -> {
                    context.logEvent("  generation " + generation + ": " + error.getMessage());
                    switch (error.code()) {
                        case UNAVAILABLE ->
                            context.world().schedule(Timestamps.SECOND, () -> sendRows(generation, requestTime, true));
                        case CONFLICT ->
                            addReplacement(new RowsReplacement(
                                    generation, requestTime, context.world().getTime(), false, hasTimedOut, Map.of()));
                        default -> context.world().fail(error);
                    }
                });
    }

    private void addReplacement(RowsReplacement replacement) {
        replacements.add(replacement);
        isReplacing = false;
    }

    private static Batch createRows(int generation) {
        return new Batch(1, new long[1], new Column[] {new Column.Ints(new int[] {generation}, null)});
    }
}
