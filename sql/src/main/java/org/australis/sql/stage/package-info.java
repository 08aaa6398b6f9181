/** Divides an operator tree into regional scans and key-partitioned stages. */
package org.australis.sql.stage;
