package org.australis.engine.plan;

import java.util.Locale;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;

/** The ranking functions. They differ for peers, the rows whose ORDER BY terms are equal. */
public enum Ranking {
    ROW_NUMBER,
    RANK,
    DENSE_RANK;

    public Field createField() {
        return new Field(name().toLowerCase(Locale.ROOT), DataType.BIGINT);
    }

    /**
     * Returns the rank of the row at the zero-based {@code index} of a sorted partition.
     *
     * @param previousRank the rank of the preceding row, or 0
     * @param isPeer whether the row is a peer of the preceding row
     */
    public long computeRank(int index, long previousRank, boolean isPeer) {
        return switch (this) {
            case ROW_NUMBER -> index + 1L;
            case RANK -> isPeer ? previousRank : index + 1L;
            case DENSE_RANK -> isPeer ? previousRank : previousRank + 1;
        };
    }
}
