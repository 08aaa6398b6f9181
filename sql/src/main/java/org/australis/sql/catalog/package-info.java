/** The tables and views that a query can name. */
package org.australis.sql.catalog;
