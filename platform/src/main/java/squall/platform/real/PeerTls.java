package squall.platform.real;

import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.IOException;

/**
 * Mutual TLS between servers. Both ends must chain to the cluster's authority. Host names are not
 * checked: the handshake that follows settles who is who.
 */
record PeerTls(SslContext client, SslContext server) {
  static PeerTls load(PeerSettings.Tls files) throws IOException {
    File certificate = files.certificate().toFile();
    File key = files.key().toFile();
    try {
      return new PeerTls(
          finish(
              SslContextBuilder.forClient()
                  .keyManager(certificate, key)
                  .endpointIdentificationAlgorithm(null),
              files),
          finish(
              SslContextBuilder.forServer(certificate, key).clientAuth(ClientAuth.REQUIRE), files));
    } catch (IllegalArgumentException e) {
      throw new IOException("cannot use the TLS files: " + e.getMessage(), e);
    }
  }

  SslHandler calling(Channel channel) {
    return closingAtOnce(client.newHandler(channel.alloc()));
  }

  SslHandler answering(Channel channel) {
    return closingAtOnce(server.newHandler(channel.alloc()));
  }

  /** A farewell to a silent peer would only put off the next call. */
  private static SslHandler closingAtOnce(SslHandler handler) {
    handler.setCloseNotifyFlushTimeoutMillis(1);
    return handler;
  }

  private static SslContext finish(SslContextBuilder builder, PeerSettings.Tls files)
      throws IOException {
    return builder
        .sslProvider(SslProvider.OPENSSL)
        .protocols("TLSv1.3")
        .trustManager(ServerTrust.of(files.authority()))
        .build();
  }
}
