package org.australis.catalog.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.Json;
import org.junit.jupiter.api.Test;

class StoredRepairTest {
    @Test
    void repairOfAnEarlierReleaseTakesItsVersionFromItsName() {
        QueryEntry query = new QueryEntry(
                12,
                "q",
                "",
                PlacementFixture.createPlan(1, 1, null),
                List.of(),
                0,
                Timestamps.SECOND,
                Timestamps.END,
                false,
                List.of(),
                List.of());
        ObjectNode stored = Json.decode(Json.encode(query), ObjectNode.class);
        assertThat(stored.has("repair")).isFalse();

        assertThat(decodeEntry(stored.put("name", "q@7")).repair()).isNull();
        assertThat(decodeEntry(stored.put("name", "q@repair-7-12")).repair()).isEqualTo(new QueryEntry.Repair(7));
    }

    private static QueryEntry decodeEntry(ObjectNode stored) {
        return Json.decode(Json.encode(stored), QueryEntry.class);
    }
}
