/** Principals, roles and permissions, and the check of credentials. See docs/security.md. */
package org.australis.protocol.security;
