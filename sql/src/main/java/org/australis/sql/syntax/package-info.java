/** Tokens, positions and the small grammars that statements and queries share. Nothing here loads Calcite. */
package org.australis.sql.syntax;
