package squall.simulation.check;

import org.jspecify.annotations.Nullable;

/** A failed check. It ends the run. */
public final class Breach extends AssertionError {
  private final Check check;

  Breach(Check check, long atMs, String detail, @Nullable Throwable cause) {
    super("%s at %d ms: %s".formatted(check, atMs, detail), cause);
    this.check = check;
  }

  public Check check() {
    return check;
  }
}
