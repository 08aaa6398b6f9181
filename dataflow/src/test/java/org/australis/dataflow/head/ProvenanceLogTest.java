package org.australis.dataflow.head;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.input.Provenance;
import org.junit.jupiter.api.Test;

class ProvenanceLogTest {
    private record Session(long committedFrontier) implements Provenance {
        @Override
        public boolean vouchesFor(long to) {
            return to <= committedFrontier;
        }

        @Override
        public boolean canVouchFor(long to) {
            return true;
        }
    }

    @Test
    void alternatingSessionsTakeOneEntryEachAndMustBothVouch() {
        ProvenanceLog log = new ProvenanceLog(Timestamps.END);

        for (long from = 100; from < 200; from++) {
            log.recordStep(List.of(new Session(from % 2)), from, from + 1);
        }

        assertThat(log.getEntries()).hasSize(2).noneMatch(entry -> entry.isVouched(200));
    }
}
