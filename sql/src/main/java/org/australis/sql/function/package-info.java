/** The SQL functions and operators: their argument checks, result types and translation. Errors carry no position. */
package org.australis.sql.function;
