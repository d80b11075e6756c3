package squall.server.dashboard;

import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpHeaders;
import com.linecorp.armeria.common.ServerCacheControl;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.Route;
import com.linecorp.armeria.server.file.FileService;
import com.linecorp.armeria.server.file.HttpFile;
import java.util.function.BiConsumer;

/** The dashboard's files. They hold no data: the page reads the API, with its viewer's token. */
public final class Dashboard {
  private static final String OWN_FILES = "squall/dashboard";
  private static final String CHART_FILES = "META-INF/resources/webjars/uplot/1.6.30/dist";

  /** All are served from memory: Armeria leaks a buffer if a caller leaves amid a streamed file. */
  private static final int CACHED_BYTES = 1 << 20;

  /** Nothing is fetched from elsewhere, and no text can become a script. */
  private static final HttpHeaders HEADERS =
      HttpHeaders.of(
          HttpHeaderNames.CONTENT_SECURITY_POLICY,
          "default-src 'self'; frame-ancestors 'none'; base-uri 'none'; form-action 'none'",
          HttpHeaderNames.X_CONTENT_TYPE_OPTIONS,
          "nosniff");

  private Dashboard() {}

  public static void addTo(BiConsumer<Route, HttpService> pages) {
    HttpFile page =
        HttpFile.builder(Dashboard.class.getClassLoader(), OWN_FILES + "/index.html")
            .addHeaders(HEADERS)
            .cacheControl(ServerCacheControl.DISABLED)
            .build();
    pages.accept(
        Route.builder().exact("/").build(), HttpFile.ofCached(page, CACHED_BYTES).asService());
    pages.accept(Route.builder().pathPrefix("/ui/uplot").build(), files(CHART_FILES));
    pages.accept(Route.builder().pathPrefix("/ui").build(), files(OWN_FILES));
  }

  /** Jars are built with fixed dates, which would make a browser keep an older version's files. */
  private static FileService files(String folder) {
    return FileService.builder(Dashboard.class.getClassLoader(), folder)
        .maxCacheEntrySizeBytes(CACHED_BYTES)
        .addHeaders(HEADERS)
        .cacheControl(ServerCacheControl.DISABLED)
        .build();
  }
}
