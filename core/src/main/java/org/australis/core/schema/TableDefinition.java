package org.australis.core.schema;

import java.util.Map;

/**
 * A stream table or a reference table. A column index is -1 where the table has no such column.
 *
 * @param options the remaining WITH options by lower-case name, such as retention and the file layout
 */
public record TableDefinition(
        String name,
        Schema schema,
        boolean reference,
        int timeColumn,
        int streamColumn,
        int siteColumn,
        Map<String, String> options) {}
