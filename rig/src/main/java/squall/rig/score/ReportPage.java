package squall.rig.score;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.IOException;

/** A report as one HTML page that needs no other file. */
public final class ReportPage {
  private static final String CHARTS = "/META-INF/resources/webjars/uplot/1.6.30/dist/";

  private ReportPage() {}

  public static String of(Report report) throws IOException {
    // The data goes in last, and with no "<" that could end its element.
    return resource("report.html")
        .replace("@chart-style@", resource(CHARTS + "uPlot.min.css"))
        .replace("@chart-script@", resource(CHARTS + "uPlot.iife.min.js"))
        .replace("@script@", resource("report.js"))
        .replace("@data@", report.toJson().replace("<", "\\u003c"));
  }

  private static String resource(String name) throws IOException {
    return Resources.toString(Resources.getResource(ReportPage.class, name), UTF_8);
  }
}
