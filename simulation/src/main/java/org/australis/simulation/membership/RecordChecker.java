package org.australis.simulation.membership;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.australis.client.subscriber.QueryEvent;
import org.australis.client.subscriber.QueryListener;
import org.australis.core.AustralisException;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.AdminMethods;
import org.australis.simulation.invariant.Violation;
import org.australis.simulation.invariant.ViolationError;
import org.australis.simulation.workload.Row;
import org.australis.testkit.SimulatedWorld;

/** Subscribes to one query, and compares its record with the result over the acknowledged rows. It reads no catalog. */
final class RecordChecker implements QueryListener {
    private final SimulatedWorld world;
    private final String name;
    private final QueryShape shape;
    private final List<QueryShape.ResultRow> rows = new ArrayList<>();
    private Schema schema = Schema.of();
    private long from = Timestamps.END;
    private long frontier = Timestamps.BEGINNING;

    RecordChecker(SimulatedWorld world, String name, QueryShape shape) {
        this.world = world;
        this.name = name;
        this.shape = shape;
    }

    @Override
    public void onStart(AdminMethods.QueryDescription description) {
        schema = description.schema();
    }

    @Override
    public void onEvent(QueryEvent event) {
        if (event instanceof QueryEvent.Stable stable) {
            from = Math.min(from, stable.from());
            frontier = stable.to();
            for (Row row : Row.listRows(stable.rows(), schema)) {
                rows.add(new QueryShape.ResultRow(
                        row.time() / Timestamps.SECOND,
                        Long.parseLong(String.valueOf(row.values().getFirst()))));
            }
        }
    }

    @Override
    public void onFailure(AustralisException error) {
        world.fail(error);
    }

    /** Returns whether the record has reached {@code time}, or the query matches none of {@code streams}. */
    boolean hasReached(long time, List<StreamClient> streams) {
        return frontier >= time || streams.stream().noneMatch(shape::matches);
    }

    /**
     * Throws unless the ended record is the result over all matching streams. It may lack streams only if all others
     * can have been closed before those were created. The versions of a temporal join stay open, so it lacks none.
     */
    void checkRecord(List<StreamClient> streams) {
        List<StreamClient> matching = streams.stream()
                .filter(shape::matches)
                .sorted(Comparator.comparingLong(StreamClient::getConfirmationTime))
                .toList();
        long closeTime = Timestamps.BEGINNING;
        for (int count = 1; count < matching.size() && shape.kind() != QueryShape.Kind.TEMPORAL_JOIN; count++) {
            closeTime = Math.max(closeTime, matching.get(count - 1).getCloseRequestTime());
            if (closeTime <= matching.get(count).getConfirmationTime()
                    && rows.equals(shape.computeResult(matching.subList(0, count), from))) {
                return;
            }
        }

        List<QueryShape.ResultRow> expected = shape.computeResult(matching, from);
        int index = Arrays.mismatch(rows.toArray(), expected.toArray());
        if (index >= 0) {
            throw new ViolationError(
                    Violation.Severity.SAFETY,
                    "query " + name + " has "
                            + rows.stream().skip(index).limit(3).toList() + " at index " + index + "; expected "
                            + expected.stream().skip(index).limit(3).toList());
        }
    }

    @Override
    public String toString() {
        return name + " at " + Timestamps.format(frontier);
    }
}
