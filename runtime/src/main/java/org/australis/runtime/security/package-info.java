/** Certificates, TLS and the files that hold secrets. See docs/security.md. */
package org.australis.runtime.security;
