package org.australis.benchmarks.jet;

import com.hazelcast.jet.core.AbstractProcessor;
import com.hazelcast.jet.core.Watermark;
import java.util.ArrayList;
import java.util.List;
import org.australis.benchmarks.workload.InputReplay;
import org.australis.core.time.Timestamps;

/** A cooperative source, which emits the events of all tables and an exact watermark after each tick. */
final class ReplayProcessor extends AbstractProcessor {
    private final InputReplay input;
    private final List<Object> items = new ArrayList<>();
    private int nextIndex;

    ReplayProcessor(InputReplay input) {
        this.input = input;
    }

    @Override
    public boolean complete() {
        if (nextIndex == items.size()) {
            if (!input.advanceTick()) {
                return true;
            }
            readTick();
        }
        while (nextIndex < items.size() && tryEmit(0, items.get(nextIndex))) {
            nextIndex++;
        }
        return false;
    }

    private void readTick() {
        items.clear();
        nextIndex = 0;
        input.readBatches((tableIndex, batch) -> {
            String table = input.getTables().get(tableIndex).name();
            for (int row = 0; row < batch.rowCount(); row++) {
                items.add(Event.readRow(table, batch, row));
            }
        });
        items.add(new Watermark(input.getBoundary() / Timestamps.MILLISECOND));
    }
}
