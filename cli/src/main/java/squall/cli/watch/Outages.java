package squall.cli.watch;

import java.util.function.Predicate;
import java.util.function.Supplier;
import squall.cli.Terminal;
import squall.client.Polling;
import squall.client.SquallException;

/** Sits out the cluster's outages, and tells the user once as each begins and ends. */
public final class Outages {
  private final Terminal terminal;
  private boolean down;

  public Outages(Terminal terminal) {
    this.terminal = terminal;
  }

  /** Reads until the cluster answers. */
  public <T> T read(Supplier<T> reading) throws InterruptedException {
    return readUntil(reading, _ -> true);
  }

  /** Reads until the answer is {@code done}. */
  public <T> T readUntil(Supplier<T> reading, Predicate<T> done) throws InterruptedException {
    return Polling.until(() -> onAnswer(reading.get()), done, this::onFailure);
  }

  private <T> T onAnswer(T answer) {
    if (down) {
      terminal.note("The cluster answers again.");
    }
    down = false;
    return answer;
  }

  private void onFailure(SquallException failure) {
    if (!down) {
      terminal.note(failure.getMessage() + "\nStill waiting.");
    }
    down = true;
  }
}
