package squall.simulation.check;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogManager;
import java.util.logging.LogRecord;
import java.util.logging.Logger;

/**
 * Sends what servers log to the trace of the run that is on this thread. An error that comes with
 * an exception is one that a library or a future has swallowed, and fails the run.
 */
public final class ServerLogs extends Handler {
  private static final ScopedValue<Trace> TRACE = ScopedValue.newInstance();

  /** Held here, since a logger that nobody holds forgets its level. */
  private static final List<Logger> LOGGERS =
      List.of(Logger.getLogger("squall"), Logger.getLogger("io.microraft"));

  static {
    LogManager.getLogManager().reset();
    Logger.getLogger("").setLevel(Level.SEVERE);
    Logger.getLogger("").addHandler(new ServerLogs());
  }

  private ServerLogs() {}

  public static boolean during(Trace trace, BooleanSupplier steps) {
    if (trace.isTold()) {
      LOGGERS.getFirst().setLevel(Level.FINE);
      LOGGERS.getLast().setLevel(Level.WARNING);
    }
    return ScopedValue.where(TRACE, trace).call(steps::getAsBoolean);
  }

  @Override
  public void publish(LogRecord line) {
    if (!TRACE.isBound()) {
      return;
    }
    TRACE.get().note("%s", line.getMessage());
    if (line.getLevel().equals(Level.SEVERE) && line.getThrown() instanceof Exception cause) {
      TRACE.get().fail(Check.NO_SERVER_ERROR, line.getMessage() + ": " + cause, cause);
    }
  }

  @Override
  public void flush() {}

  @Override
  public void close() {}
}
