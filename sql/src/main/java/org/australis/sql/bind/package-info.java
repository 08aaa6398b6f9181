/** Resolves the names and checks the types of a parse tree, and builds its logical plan. */
package org.australis.sql.bind;
