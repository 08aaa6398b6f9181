/** The requests of the HTTP API, on top of the blocking client. See docs/http.md. */
package org.australis.server.api;
