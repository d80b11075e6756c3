package squall.server.dashboard;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The dashboard's files. They hold no data: the page reads the API, with its viewer's token. */
public final class Dashboard {
  /** Nothing is fetched from elsewhere, no text can become a script, and no old version is kept. */
  public static final Map<String, String> HEADERS =
      Map.of(
          "content-security-policy",
          "default-src 'self'; connect-src 'self' blob:; frame-ancestors 'none'; base-uri 'none';"
              + " form-action 'none'",
          "cache-control",
          "no-cache, no-store, max-age=0, must-revalidate");

  private static final String OWN_FILES = "squall/dashboard/";
  private static final String CHART_FILES = "META-INF/resources/webjars/uplot/1.6.30/dist/";
  private static final Pattern PATH = Pattern.compile("/ui/(uplot/)?([\\w.-]+\\.(\\w+))");
  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "svg", "image/svg+xml");

  /** Only those that exist. */
  private static final Map<String, File> LOADED = new ConcurrentHashMap<>();

  public record File(String type, ByteString content) {}

  private Dashboard() {}

  public static Optional<File> at(String path) {
    String named = List.of("/", "/ui", "/ui/").contains(path) ? "/ui/index.html" : path;
    return Optional.ofNullable(LOADED.computeIfAbsent(named, Dashboard::load));
  }

  private static @Nullable File load(String path) {
    Matcher parts = PATH.matcher(path);
    String type = parts.matches() ? TYPES.get(parts.group(3)) : null;
    if (type == null) {
      return null;
    }
    String name = (parts.group(1) == null ? OWN_FILES : CHART_FILES) + parts.group(2);
    try (InputStream in = Dashboard.class.getClassLoader().getResourceAsStream(name)) {
      return in == null ? null : new File(type, ByteString.readFrom(in));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
