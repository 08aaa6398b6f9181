package org.australis.benchmarks.jet;

import com.hazelcast.jet.core.AbstractProcessor;
import com.hazelcast.jet.core.Watermark;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import org.australis.benchmarks.workload.ResultDigest;
import org.australis.core.time.Timestamps;

/** Query C, written by hand, because Jet's Java APIs have no interval join. It is also the sink. */
final class SelfJoinProcessor extends AbstractProcessor {
    private final long toleranceMillis;
    private final ResultDigest output;
    private final Map<Integer, ArrayDeque<Event.Detection>> rowsByCell = new HashMap<>();

    SelfJoinProcessor(long toleranceMillis, ResultDigest output) {
        this.toleranceMillis = toleranceMillis;
        this.output = output;
    }

    @Override
    protected boolean tryProcess0(Object item) {
        Event.Detection row = (Event.Detection) item;
        ArrayDeque<Event.Detection> recent = rowsByCell.computeIfAbsent(row.cell(), _ -> new ArrayDeque<>(2));
        for (Event.Detection other : recent) {
            if (other.site() != row.site() && Math.abs(other.timeMillis() - row.timeMillis()) <= toleranceMillis) {
                output.addLong(row.cell());
                output.addLong(Math.min(row.site(), other.site()));
                output.addLong(Math.max(row.site(), other.site()));
                output.addDouble(row.snr() + other.snr());
                output.endRow(Math.max(row.timeMillis(), other.timeMillis()) * Timestamps.MILLISECOND);
            }
        }
        recent.add(row);
        return true;
    }

    @Override
    public boolean tryProcessWatermark(Watermark watermark) {
        rowsByCell.values().removeIf(recent -> {
            while (!recent.isEmpty() && recent.getFirst().timeMillis() < watermark.timestamp() - toleranceMillis) {
                recent.removeFirst();
            }
            return recent.isEmpty();
        });
        return true;
    }
}
