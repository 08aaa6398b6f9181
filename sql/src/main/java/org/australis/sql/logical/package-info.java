/** The logical plan: a query with its names resolved and its types checked, before any decision about time or stages. */
package org.australis.sql.logical;
