/** Windows whose bounds depend on the rows: sessions and clusters. */
package org.australis.engine.session;
