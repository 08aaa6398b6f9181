/** Column types, schemas and table definitions. */
package org.australis.core.schema;
