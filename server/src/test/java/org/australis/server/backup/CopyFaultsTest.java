package org.australis.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CopyFaultsTest {
    @Test
    void eachFragmentAvoidsTheNodeThatCannotReadItsFile() {
        CopyFaults faults = new CopyFaults();
        faults.recordFailure("n0");
        faults.recordFailedRead("n0", "fragments/1-0-0/checkpoint");
        faults.recordFailure("n1");
        faults.recordFailedRead("n1", "fragments/2-0-0/checkpoint");

        assertThat(faults.createNodeOrder("fragments/1-0-0").compare("n1", "n0"))
                .isNegative();
        assertThat(faults.createNodeOrder("fragments/2-0-0").compare("n0", "n1"))
                .isNegative();
    }
}
