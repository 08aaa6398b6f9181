package org.australis.dataflow.head;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.input.Provenance;
import org.junit.jupiter.api.Test;

class ConfirmableOutputTest {
    private static final long MIN_DURATION = 20;

    private record FixedProvenance(boolean isVouched) implements Provenance {
        @Override
        public boolean vouchesFor(long to) {
            return isVouched;
        }

        @Override
        public boolean canVouchFor(long to) {
            return isVouched;
        }
    }

    private final ConfirmableOutput output = new ConfirmableOutput(100);

    @Test
    void shortRunsBeforeAGapOrAnUnvouchedSpanAreDiscarded() {
        addSpan(0, 5, true);
        addSpan(6, 8, true);
        addSpan(8, 9, false);
        addSpan(9, 12, true);
        addSpan(12, 15, true);

        assertThat(findStartAfterDiscard(15)).isEqualTo(9);
    }

    @Test
    void longRunIsKept() {
        addSpan(0, 10, true);
        addSpan(10, 20, true);
        addSpan(30, 31, true);

        assertThat(findStartAfterDiscard(100)).isZero();
    }

    @Test
    void shortLastRunIsDiscardedOnceTheInputHasPassedIt() {
        addSpan(0, 10, true);

        assertThat(findStartAfterDiscard(10)).isZero();
        assertThat(findStartAfterDiscard(11)).isEqualTo(Timestamps.END);
    }

    private long findStartAfterDiscard(long minLastEnd) {
        output.discardShortRuns(MIN_DURATION, minLastEnd);
        ConfirmableOutput.Entry first = output.findFirstFrom(0);
        return first == null ? Timestamps.END : first.from();
    }

    private void addSpan(long from, long to, boolean isVouched) {
        List<ProvenanceLog.Entry> sources =
                List.of(new ProvenanceLog.Entry(List.of(new FixedProvenance(isVouched)), to));
        output.addEntry(new ConfirmableOutput.Entry(
                1, from, to, new long[1], sources, new ErrorCounts(0, 0), 0, 1, () -> null));
    }
}
