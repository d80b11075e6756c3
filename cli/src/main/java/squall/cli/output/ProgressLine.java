package squall.cli.output;

import java.time.Duration;
import java.util.function.Supplier;
import squall.cli.Terminal;

/** A line on stderr that is redrawn on a terminal, and otherwise repeated once a minute. */
public final class ProgressLine implements AutoCloseable {
  private static final int BAR_WIDTH = 16;
  private static final Duration REDRAW = Duration.ofMillis(100);
  private static final Duration REPEAT = Duration.ofMinutes(1);

  private final Terminal terminal;
  private long shownNanos = System.nanoTime();
  private boolean drawn;

  public ProgressLine(Terminal terminal) {
    this.terminal = terminal;
  }

  /** Such as "[====> ] 42%". It shows 100% only when all is done. */
  public static String bar(long done, long total) {
    int filled = total == 0 ? BAR_WIDTH : (int) (BAR_WIDTH * Math.min(done, total) / total);
    long percent = total == 0 ? 100 : 100 * Math.min(done, total) / total;
    return "[%s%s] %d%%".formatted("=".repeat(filled), " ".repeat(BAR_WIDTH - filled), percent);
  }

  public void show(Supplier<String> text) {
    Duration every = terminal.interactive() ? REDRAW : REPEAT;
    if (System.nanoTime() - shownNanos < every.toNanos()) {
      return;
    }
    shownNanos = System.nanoTime();
    if (terminal.interactive()) {
      // Wrapping is off while it is drawn, or a narrow window would keep every version.
      terminal.err().print("\r\033[K\033[?7l" + Text.line(text.get()) + "\033[?7h");
      drawn = true;
    } else {
      terminal.note(text.get());
    }
  }

  @Override
  public void close() {
    if (drawn) {
      terminal.err().print("\r\033[K");
    }
  }
}
