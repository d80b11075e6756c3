/**
 * Signing in by OpenID Connect. Only servers talk to the provider, each on threads of its own, and
 * a login ends in an ordinary token. See journal/sign-in.md.
 */
package squall.server.host.sso;
