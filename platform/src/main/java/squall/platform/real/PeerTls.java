package squall.platform.real;

import io.netty.channel.Channel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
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
    File certificate = files.certificate().toFile();
    File key = files.key().toFile();
    try (InputStream pem = Files.newInputStream(files.certificate())) {
      Certificate own = CertificateFactory.getInstance("X.509").generateCertificate(pem);
      return new PeerTls(
          finish(
              SslContextBuilder.forClient()
                  .keyManager(certificate, key)
                  .endpointIdentificationAlgorithm(null),
              files),
          finish(
              SslContextBuilder.forServer(certificate, key).clientAuth(ClientAuth.REQUIRE), files),
          Credentials.hash(own.getPublicKey()));
    } catch (IllegalArgumentException | CertificateException e) {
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
        .protocols("TLSv1.3")
        .trustManager(ServerTrust.of(files.authority()))
        .build();
  }
}
