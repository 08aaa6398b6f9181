package org.australis.lab.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.australis.client.subscriber.QueryEvent;
import org.australis.client.subscriber.QueryListener;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.protocol.feed.FeedState;
import org.australis.protocol.feed.MissingInput;

/** Records the events of a subscription of the Java client. */
record RecordingListener(SubscriberLog log, RunClock clock) implements QueryListener {
    @Override
    public void onEvent(QueryEvent event) {
        long elapsed = clock.readElapsed();
        log.addObservation(
                switch (event) {
                    case QueryEvent.Stable(long from, long to, Batch rows) ->
                        new Observation(elapsed, Observation.Type.STABLE, from, to, convertRows(rows), List.of(), "");
                    // The checker requires all rows over the input of the first version.
                    case QueryEvent.Tentative(
                            long from,
                            long to,
                            Batch rows,
                            List<MissingInput> _,
                            List<QueryEvent.Version> versions) ->
                        new Observation(
                                elapsed,
                                Observation.Type.TENTATIVE,
                                from,
                                to,
                                convertRows(rows),
                                convertMissing(versions.getFirst().missing()),
                                "");
                    case QueryEvent.Undo(long from, long to) ->
                        new Observation(elapsed, Observation.Type.UNDO, from, to, List.of(), List.of(), "");
                    case QueryEvent.Status(FeedState state, List<MissingInput> missing, boolean _) ->
                        new Observation(
                                elapsed,
                                Observation.Type.STATUS,
                                0,
                                0,
                                List.of(),
                                convertMissing(missing),
                                formatName(state));
                });
    }

    @Override
    public void onFailure(AustralisException error) {
        log.addObservation(Observation.createNote(clock.readElapsed(), Observation.Type.FAILURE, error.toString()));
    }

    private static List<ResultRow> convertRows(Batch batch) {
        List<ResultRow> rows = new ArrayList<>();
        for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
            Long[] values = new Long[batch.columns().length];
            for (int index = 0; index < values.length; index++) {
                values[index] = batch.getColumn(index) instanceof Column.Ints ints
                        ? (long) ints.values()[rowIndex]
                        : batch.getLongs(index)[rowIndex];
            }
            rows.add(new ResultRow(batch.times()[rowIndex], List.of(values)));
        }
        return rows;
    }

    private static List<Observation.Missing> convertMissing(List<MissingInput> missing) {
        return missing.stream()
                .map(input -> new Observation.Missing(
                        formatName(input.cause()), input.region(), input.sites(), input.fragment()))
                .toList();
    }

    private static String formatName(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
