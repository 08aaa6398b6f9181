package org.australis.client.lifecycle;

import java.util.List;
import org.australis.protocol.feed.MissingInput;

/**
 * One transition of an alert.
 *
 * @param row the alert's current row; for a withdrawal, its last tentative row
 * @param stable whether a stable event caused the change
 * @param missing the input that a tentative row lacks
 */
public record AlertChange(Type type, AlertRow row, boolean stable, List<MissingInput> missing) {
    public enum Type {
        /** The first row with this id, tentative or stable. */
        NEW,
        /** The tentative row has other values than the last change had, or a withdrawn id has a tentative row again. */
        UPDATED,
        /** The row is in the stable record. Each stable row has exactly one such change. */
        CONFIRMED,
        /** The stable record has no row with this id up to the withdrawal delay after the tentative row. */
        WITHDRAWN
    }
}
