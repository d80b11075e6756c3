package squall.server.host.sso;

import static java.nio.charset.StandardCharsets.UTF_8;
import static squall.server.call.Refusal.Kind.INVALID;
import static squall.server.call.Refusal.Kind.UNAVAILABLE;
import static squall.server.jobs.input.Checks.quote;

import com.google.common.net.InetAddresses;
import com.nimbusds.oauth2.sdk.GeneralException;
import com.nimbusds.oauth2.sdk.http.HTTPRequest;
import com.nimbusds.oauth2.sdk.http.HTTPResponse;
import com.nimbusds.oauth2.sdk.id.Issuer;
import com.nimbusds.oauth2.sdk.util.tls.TLSUtils;
import com.nimbusds.openid.connect.sdk.op.OIDCProviderMetadata;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.Objects;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import squall.api.Provider;
import squall.server.call.Refusal;
import squall.server.jobs.input.Checks;

/** The way to one provider, with the addresses that it has published. Its calls block. */
final class ProviderLink {
  private static final int CONNECT_MS = 4_000;
  private static final int READ_MS = 8_000;

  final Provider provider;
  final OIDCProviderMetadata published;
  private final @Nullable SSLSocketFactory tls;

  /** Reads the provider's discovery document, which must name the same issuer. */
  ProviderLink(Provider provider) {
    this.provider = provider;
    checkIssuer(provider.getIssuer());
    tls = provider.getCaPem().isEmpty() ? null : trusting(provider.getCaPem());
    try {
      published = OIDCProviderMetadata.resolve(new Issuer(provider.getIssuer()), this::configure);
    } catch (IOException | GeneralException e) {
      throw trouble(e);
    }
    Stream.of(
            published.getJWKSetURI(),
            published.getAuthorizationEndpointURI(),
            published.getDeviceAuthorizationEndpointURI(),
            published.getTokenEndpointURI(),
            published.getRevocationEndpointURI())
        .filter(Objects::nonNull)
        .forEach(ProviderLink::checkProtected);
  }

  /** Gives any answer but one that says that the provider is in trouble. */
  HTTPResponse send(HTTPRequest request) throws IOException {
    configure(request);
    HTTPResponse response = request.send();
    if (response.getStatusCode() >= 500 || response.getStatusCode() == 429) {
      throw new IOException("it answered with HTTP " + response.getStatusCode());
    }
    return response;
  }

  Refusal trouble(Exception cause) {
    return UNAVAILABLE.because(
        Checks.abridge(
            "The servers cannot use the provider %s: %s (%s). Tokens that exist still work."
                .formatted(
                    provider.getIssuer(), cause.getMessage(), cause.getClass().getSimpleName())));
  }

  /** A redirect could lead to an address that was never checked. */
  private void configure(HTTPRequest request) {
    request.setConnectTimeout(CONNECT_MS);
    request.setReadTimeout(READ_MS);
    request.setFollowRedirects(false);
    request.setSSLSocketFactory(tls);
  }

  private static void checkIssuer(String issuer) {
    try {
      URI uri = new URI(issuer);
      checkProtected(uri);
      if (uri.getRawQuery() != null || uri.getRawFragment() != null || uri.getPort() > 65_535) {
        throw new URISyntaxException(issuer, "it has a query, a fragment or no valid port");
      }
    } catch (URISyntaxException e) {
      throw INVALID.because("The issuer %s is no URL: %s.".formatted(quote(issuer), e.getReason()));
    }
  }

  static void checkProtected(URI uri) {
    String host = uri.getHost();
    boolean isLoopback =
        host != null
            && (host.equals("localhost")
                || (InetAddresses.isUriInetAddress(host)
                    && InetAddresses.forUriString(host).isLoopbackAddress()));
    if (host == null
        || !("https".equals(uri.getScheme()) || ("http".equals(uri.getScheme()) && isLoopback))) {
      throw INVALID.because(
          "A provider's addresses need https://, unless they are on loopback, and one is %s."
              .formatted(quote(uri.toString())));
    }
  }

  private static SSLSocketFactory trusting(String pem) {
    try {
      KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
      trusted.load(null, null);
      var bytes = new ByteArrayInputStream(pem.getBytes(UTF_8));
      for (Certificate each : CertificateFactory.getInstance("X.509").generateCertificates(bytes)) {
        trusted.setCertificateEntry("ca" + trusted.size(), each);
      }
      return TLSUtils.createSSLSocketFactory(trusted);
    } catch (GeneralSecurityException | IOException e) {
      throw INVALID.because("The provider's certificates are not in PEM: " + e.getMessage());
    }
  }
}
