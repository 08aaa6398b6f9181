/** Time analysis: how far each TIMESTAMP column can be from its row's result time, and how far back input matters. */
package org.australis.sql.time;
