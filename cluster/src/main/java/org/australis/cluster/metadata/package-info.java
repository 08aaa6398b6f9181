/** The catalog's entries. Table, view and query names are stored in lower case. */
package org.australis.cluster.metadata;
