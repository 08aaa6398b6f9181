package org.australis.ingest.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.PartitionId;
import org.australis.protocol.source.LogOutline;
import org.australis.protocol.source.LogPosition;
import org.australis.protocol.source.Term;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TakeoverRuleTest {
    /** The second entry of a term is its restore time, if the primary had no witness. */
    @ParameterizedTest
    @CsvSource({"10, false", "11, true"})
    void earlierSetNeedsAWitnessUntilALaterTermHasTwoEntries(long lastIndex, boolean expected) {
        PartitionEntry entry = new PartitionEntry(new PartitionId("events", "r01"), 1, List.of("a", "b"))
                .createSuccessor(List.of("a", "c"));
        Term term = new Term(2, 1, 0);
        LogOutline log =
                new LogOutline(List.of(new LogPosition(new Term(1, 1, 0), 1), new LogPosition(term, 10)), lastIndex);
        Probes.Status currentStatus = new Probes.Status(
                entry,
                0,
                log.getLastPosition(),
                term,
                false,
                0,
                true,
                false,
                true,
                false,
                false,
                Long.MAX_VALUE,
                false);

        assertThat(TakeoverRule.hasCurrentWitnesses(entry, log, Map.of("c", currentStatus)))
                .isEqualTo(expected);
    }
}
