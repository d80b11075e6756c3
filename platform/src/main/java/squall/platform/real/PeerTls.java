package squall.platform.real;

import io.netty.channel.Channel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import squall.platform.PeerGuard.Credential;

/**
 * Mutual TLS between servers. Both ends must chain to the cluster's authority. Host names are not
 * checked: the handshake that follows settles who is who.
 *
 * @param key the hash of this server's public key
 */
record PeerTls(SslContext client, SslContext server, String key) {
  static PeerTls load(PeerSettings.Tls files) throws IOException {
    List<X509Certificate> chain = PemReader.certificates(files.certificate());
    PrivateKey key = PemReader.key(files.key());
    try {
      return new PeerTls(
          finish(
              SslContextBuilder.forClient()
                  .keyManager(key, chain)
                  .endpointIdentificationAlgorithm(null),
              files),
          finish(SslContextBuilder.forServer(key, chain).clientAuth(ClientAuth.REQUIRE), files),
          Credentials.hash(chain.getFirst().getPublicKey()));
    } catch (IllegalArgumentException e) {
      throw new IOException("cannot use the TLS files: " + e.getMessage(), e);
    }
  }

  /** What the other end has proved, once it has sent anything. Null without TLS. */
  static @Nullable Credential shownAt(Channel channel) {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    try {
      return tls == null
          ? null
          : Credentials.of((X509Certificate) tls.engine().getSession().getPeerCertificates()[0]);
    } catch (SSLPeerUnverifiedException e) {
      throw new DecoderException(e);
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
        .keyStoreType(PemReader.KEY_STORE)
        .protocols("TLSv1.3")
        .trustManager(ServerTrust.of(files.authority()))
        .build();
  }
}
