/** Posts alert changes to an HTTP receiver. See docs/alerts.md. */
package org.australis.connectors.webhook;
