/** Conversions between column values and Java objects, text and JSON. */
package org.australis.core.value;
