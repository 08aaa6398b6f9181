package org.australis.catalog.metadata;

import java.util.List;
import org.australis.catalog.CatalogKind;
import org.australis.core.schema.TableDefinition;

/**
 * A table and its streams, stored under the table's name.
 *
 * @param membershipVersion the last resolved fence. A fence precedes each change of the partitions that a query reads.
 * @param streams in order of creation; never removed
 */
public record TableEntry(TableDefinition definition, long membershipVersion, List<Stream> streams) {
    public static final CatalogKind<TableEntry> KIND = new CatalogKind<>("table", TableEntry.class);

    /**
     * A stream.
     *
     * @param site empty if the stream has none
     * @param membershipVersion the table's version when the stream was created
     */
    public record Stream(String name, String site, String region, long start, long membershipVersion) {
        public String getSiteOrName() {
            return site.isEmpty() ? name : site;
        }
    }
}
