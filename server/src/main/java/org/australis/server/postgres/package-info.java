/** Version 3.0 of the PostgreSQL wire protocol. Each connection has a virtual thread, which blocks on its client and on its statements. */
package org.australis.server.postgres;
