package squall.simulation.check;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import com.google.errorprone.annotations.FormatMethod;
import java.io.PrintStream;
import org.jspecify.annotations.Nullable;
import squall.platform.sim.World;

/** What one run has to tell: its story if anyone listens, its tallies, and its first breach. */
public final class Trace {
  private final World world;
  private final @Nullable PrintStream story;
  private final Multiset<String> tallies = TreeMultiset.create();
  private @Nullable Breach breach;
  private long fingerprint;

  public Trace(World world, @Nullable PrintStream story) {
    this.world = world;
    this.story = story;
  }

  public boolean isTold() {
    return story != null;
  }

  @FormatMethod
  public void note(String format, Object... values) {
    if (story != null) {
      story.printf("%7d %-14s %s%n", world.nowMs(), world.place(), format.formatted(values));
    }
  }

  /** Counts something that a run should reach now and then, to show that runs do. */
  public void count(String what, long times) {
    tallies.add(what, Math.toIntExact(times));
  }

  public Multiset<String> tallies() {
    return tallies;
  }

  /** Adds a value, and the step at which it was seen, to the fingerprint. */
  void mix(int value) {
    fingerprint = (fingerprint * 31 + world.steps()) * 1_000_003 + value;
  }

  /** The same for two runs only if they took the same course. */
  public long fingerprint() {
    return fingerprint;
  }

  @FormatMethod
  public void require(boolean holds, Check check, String format, Object... values) {
    if (!holds) {
      fail(check, format.formatted(values), null);
    }
  }

  /** Only records the breach: thrown from here, it could vanish into a server's future. */
  public void fail(Check check, String detail, @Nullable Throwable cause) {
    if (breach == null) {
      breach = new Breach(check, world.nowMs(), detail, cause);
      note("BREACH of %s: %s", check, detail);
    }
  }

  public boolean isBreached() {
    return breach != null;
  }

  public void throwIfBreached() {
    if (breach != null) {
      throw breach;
    }
  }
}
