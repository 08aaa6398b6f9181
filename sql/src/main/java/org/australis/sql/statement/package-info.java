/** Statements and their parser. A SELECT stays text until it is planned, so nothing here loads Calcite. */
package org.australis.sql.statement;
