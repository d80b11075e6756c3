/**
 * What every connection and call passes on its way to a service, whatever protocol carries it: the
 * limits on connections, handshakes, open calls and unsent replies, the token, and the order in
 * which calls are begun or refused. It also serves Squall's own frames.
 *
 * <p>The accepting thread owns a connection until its first bytes say who it is. From then on one
 * event loop owns it and its calls. Workers and callers have different loops.
 */
package squall.server.host.transport;
