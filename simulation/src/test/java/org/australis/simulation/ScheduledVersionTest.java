package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A replacement cancels the versions with a future boundary, and changes no earlier output. */
class ScheduledVersionTest extends FailingQueryFixture {
    private static final String FUTURE_START = "start = '1970-01-02 00:00:00'";
    private static final String PROJECTION = "SELECT amount AS first_amount, -amount AS second_amount FROM readings";

    @Test
    void cancelledVersionExpiresNoPredecessor() {
        String retention = "retention = '30d'";
        RecordReader reader = script.createQuery("q", retention, PROJECTION);
        sendSeconds(5);
        replaceQuery(retention + ", " + FUTURE_START, PROJECTION);
        sendSeconds(3);

        replaceQuery(retention, PROJECTION);
        sendSeconds(15);

        assertThat(readCompleteRecord()).hasSize(nextSecond).isEqualTo(reader.getStableRows());
    }

    private void replaceQuery(String options, String select) {
        script.cluster.executeSql("CREATE OR REPLACE QUERY q WITH (" + options + ") AS " + select);
    }
}
