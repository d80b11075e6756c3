package squall.rig.fleet;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import squall.rig.history.Event;
import squall.rig.part.RunClock;
import squall.worker.Link;
import squall.worker.Runner;
import squall.worker.Scheduler;

/**
 * The rig's side of a real worker process. It writes the worker's history to the part that started
 * it, cuts it off when the scenario says so, and turns the rig's jobs into scripts.
 */
public final class Rehearsal {
  private final Harness harness;
  private final int realJobs;

  /**
   * Joins a run. The process ends at once if its part does.
   *
   * @param role what {@link #role} wrote
   */
  public Rehearsal(String role, Scheduler scheduler, InputStream fromPart, OutputStream toPart) {
    List<String> words = Splitter.on('/').splitToList(role);
    harness =
        new Harness(
            Integer.parseInt(words.get(1)),
            Spells.parse(words.get(3)),
            new RunClock(Long.parseLong(words.get(0))),
            scheduler,
            event -> write(event, toPart));
    realJobs = Integer.parseInt(words.get(2));
    Thread.ofPlatform().daemon().name("rig-watch").start(() -> endWith(fromPart));
  }

  static String role(RunClock clock, int machine, int realJobs, Spells spells) {
    return clock.startUnixMs() + "/" + machine + "/" + realJobs + "/" + spells.text();
  }

  public Link wrap(Link link) {
    return new TappedLink(link, harness);
  }

  public Runner wrap(Runner processes) throws IOException {
    return new ScriptRunner(processes, realJobs, harness);
  }

  /** Unbuffered, since the process may be frozen or killed at any moment. */
  private static void write(Event event, OutputStream toPart) {
    try {
      event.writeDelimitedTo(toPart);
      toPart.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void endWith(InputStream fromPart) {
    try {
      fromPart.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
      Runtime.getRuntime().halt(1);
    }
  }
}
