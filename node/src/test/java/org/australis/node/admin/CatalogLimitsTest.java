package org.australis.node.admin;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Random;
import org.australis.catalog.CatalogKind;
import org.australis.catalog.CatalogState;
import org.australis.catalog.Transaction;
import org.junit.jupiter.api.Test;

class CatalogLimitsTest {
    record Blob(byte[] content) {}

    private static final CatalogKind<Blob> BLOBS = new CatalogKind<>("blob", Blob.class);

    @Test
    void catalogHasAtMost24MebibytesWhenCompressed() {
        assertThatCode(() -> checkIncompressibleEntry(23)).doesNotThrowAnyException();
        assertThatThrownBy(() -> checkIncompressibleEntry(25)).hasMessageContaining("limit of " + (24 << 20));
    }

    private static void checkIncompressibleEntry(int mebibyteCount) {
        byte[] content = new byte[mebibyteCount << 20];
        new Random(1).nextBytes(content);
        Transaction transaction = Transaction.create();
        transaction.put(BLOBS, "b", new Blob(content));
        CatalogLimits.checkNewEntry(CatalogState.EMPTY.apply(transaction), BLOBS, "b");
    }
}
