/** Tokens in the catalog, and the authorization that depends on the catalog. See docs/security.md. */
package org.australis.catalog.security;
