package squall.client;

import java.net.URI;
import java.net.URISyntaxException;
import java.util.Arrays;
import java.util.List;

/** Where one server listens, such as {@code https://squall-1.example.com:7400}. */
public record ServerUrl(boolean tls, String host, int port) {
  /** Parses one URL, or throws IllegalArgumentException with a message for the user. */
  public static ServerUrl parse(String text) {
    URI uri;
    try {
      uri = new URI(text.strip());
    } catch (URISyntaxException e) {
      throw malformed(text);
    }
    boolean tls = "https".equalsIgnoreCase(uri.getScheme());
    if (!(tls || "http".equalsIgnoreCase(uri.getScheme()))
        || uri.getHost() == null
        || uri.getPort() > 65_535
        || uri.getPath().length() > 1) {
      throw malformed(text);
    }
    int defaultPort = tls ? 443 : 80;
    return new ServerUrl(tls, uri.getHost(), uri.getPort() < 0 ? defaultPort : uri.getPort());
  }

  /** Parses URLs that have commas between them. */
  public static List<ServerUrl> parseList(String text) {
    return Arrays.stream(text.split(","))
        .filter(part -> !part.isBlank())
        .map(ServerUrl::parse)
        .distinct()
        .toList();
  }

  private static IllegalArgumentException malformed(String text) {
    return new IllegalArgumentException(
        "'" + text + "' is not a server's URL. Write https://HOST:PORT or http://HOST:PORT.");
  }

  @Override
  public String toString() {
    return (tls ? "https://" : "http://") + host + ":" + port;
  }
}
