/** The bridge to Calcite's parser: it rewrites what Calcite would reject or truncate, and maps positions back. */
package org.australis.sql.parse;
