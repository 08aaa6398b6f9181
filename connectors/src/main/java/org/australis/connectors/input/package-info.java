/**
 * Reads delimited text and JSON Lines into the rows of a table. One thread cuts the input into records, and a pool
 * converts them in chunks. {@link org.australis.connectors.input.InputReader} is the entry point.
 */
package org.australis.connectors.input;
