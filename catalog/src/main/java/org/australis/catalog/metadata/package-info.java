/** The catalog's entries. Table, view and query names are stored in lower case. */
package org.australis.catalog.metadata;
