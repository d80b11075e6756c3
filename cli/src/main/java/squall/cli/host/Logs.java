package squall.cli.host;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.base.Throwables;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.logging.ConsoleHandler;
import java.util.logging.Filter;
import java.util.logging.Formatter;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogManager;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import squall.cli.output.Text;

/** Sends a long-running command's log to stderr. Libraries speak only when something is wrong. */
public final class Logs {
  /** The JDK forgets the level of a logger that nobody holds. */
  private static final List<Logger> CONFIGURED = new ArrayList<>();

  /** How an event is written. */
  public enum Format {
    TEXT,
    /** One object a line. */
    JSON
  }

  private Logs() {}

  /** Call it before anything logs. {@code level} is "debug", "info" or "warn". */
  public static void start(Format format, String level) {
    System.setProperty("java.util.logging.manager", LastingManager.class.getName());
    Logger root = Logger.getLogger("");
    for (Handler old : root.getHandlers()) {
      root.removeHandler(old);
    }
    Handler stderr = new ConsoleHandler();
    stderr.setLevel(Level.ALL);
    stderr.setFormatter(new Lines(format));
    stderr.setFilter(new Ration());
    root.addHandler(stderr);
    root.setLevel(Level.WARNING);
    setLevel("io.microraft", level.equals("debug") ? Level.INFO : Level.SEVERE);
    setLevel(
        "squall",
        switch (level) {
          case "debug" -> Level.FINE;
          case "warn" -> Level.WARNING;
          default -> Level.INFO;
        });
  }

  private static void setLevel(String name, Level level) {
    CONFIGURED.add(Logger.getLogger(name));
    CONFIGURED.getLast().setLevel(level);
  }

  /** The JDK's own manager drops its handlers as an exit begins, silencing a graceful stop. */
  public static final class LastingManager extends LogManager {
    public LastingManager() {}

    @Override
    public void reset() {}
  }

  /** Libraries log each bad connection, so a port scan or a confused fleet could fill the disk. */
  static final class Ration implements Filter {
    static final int LINES_A_MINUTE = 10;

    private final Multiset<String> linesByLogger = HashMultiset.create();
    private Instant minute = Instant.EPOCH;

    @Override
    public synchronized boolean isLoggable(LogRecord event) {
      Instant now = event.getInstant().truncatedTo(ChronoUnit.MINUTES);
      if (!now.equals(minute)) {
        minute = now;
        linesByLogger.clear();
      }
      String logger = String.valueOf(event.getLoggerName());
      return logger.startsWith("squall.") || linesByLogger.add(logger, 1) < LINES_A_MINUTE;
    }
  }

  private static final class Lines extends Formatter {
    private final Format format;

    Lines(Format format) {
      this.format = format;
    }

    @Override
    public String format(LogRecord event) {
      String time = event.getInstant().truncatedTo(ChronoUnit.MILLIS).toString();
      Throwable thrown = event.getThrown();
      String trace = thrown == null ? "" : Throwables.getStackTraceAsString(thrown);
      return switch (format) {
        case TEXT ->
            "%-24s %-5s %s\n%s"
                .formatted(time, level(event), Text.line(message(event)), Text.block(trace));
        case JSON -> json(event, time, trace) + "\n";
      };
    }

    private String json(LogRecord event, String time, String trace) {
      StringWriter line = new StringWriter();
      try (JsonGenerator json = new JsonFactory().createGenerator(line)) {
        json.writeStartObject();
        json.writeStringField("time", time);
        json.writeStringField("level", level(event));
        json.writeStringField("logger", event.getLoggerName());
        json.writeStringField("message", message(event));
        if (!trace.isEmpty()) {
          json.writeStringField("trace", trace);
        }
        json.writeEndObject();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return line.toString();
    }

    private String message(LogRecord event) {
      return String.valueOf(formatMessage(event));
    }

    private static String level(LogRecord event) {
      return switch (event.getLevel().getName()) {
        case "SEVERE" -> "ERROR";
        case "WARNING" -> "WARN";
        case "INFO" -> "INFO";
        default -> "DEBUG";
      };
    }
  }
}
