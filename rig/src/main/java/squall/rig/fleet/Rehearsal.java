package squall.rig.fleet;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import squall.rig.history.Event;
import squall.rig.part.Part;
import squall.rig.part.RunClock;
import squall.rig.scenario.Slowdown;
import squall.worker.Runner;
import squall.worker.Scheduler;
import squall.worker.connection.ServerTransport;

/**
 * The rig's side of a real worker process. It writes the worker's history to the part that started
 * it, cuts it off when the scenario says so, and turns the rig's jobs into scripts.
 */
public final class Rehearsal {
  /** How often the part writes a byte to its workers. */
  static final long BEAT_MS = 4_000;

  /** So a worker stops within 24 s, well inside {@link Part#STOPPED_AFTER_MS}. */
  private static final int BEATS_MISSED_TO_STOP = 5;

  private final AtomicInteger beatsMissed = new AtomicInteger();
  private final Harness harness;
  private final int realJobs;

  /**
   * Joins a run. The process ends if its part does, or falls silent: the checker takes the machines
   * of a silent part for gone.
   *
   * @param role what {@link #role} wrote
   */
  public Rehearsal(String role, Scheduler scheduler, InputStream fromPart, OutputStream toPart)
      throws IOException {
    List<String> words = Splitter.on('/').splitToList(role);
    harness =
        new Harness(
            Integer.parseInt(words.get(1)),
            Spells.parse(words.get(3)),
            Slowdown.NONE,
            new RunClock(Long.parseLong(words.get(0))),
            scheduler,
            event -> write(event, toPart));
    realJobs = Integer.parseInt(words.get(2));
    Thread.ofPlatform().daemon().name("rig-watch").start(() -> listen(fromPart));
    expectBeat();
    toPart.write(0);
    toPart.flush();
  }

  static String role(RunClock clock, int machine, int realJobs, Spells spells) {
    return clock.startUnixMs() + "/" + machine + "/" + realJobs + "/" + spells.text();
  }

  public ServerTransport wrap(ServerTransport transport) {
    return new TappedLink(transport, harness);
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

  private void listen(InputStream fromPart) {
    try {
      while (fromPart.read() >= 0) {
        beatsMissed.set(0);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      end();
    }
  }

  /** Counts beats and not time, so that a worker that was itself frozen misses only one. */
  private void expectBeat() {
    if (beatsMissed.getAndIncrement() >= BEATS_MISSED_TO_STOP) {
      end();
    }
    harness.scheduler().schedule(BEAT_MS, this::expectBeat);
  }

  private static void end() {
    ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
    Runtime.getRuntime().halt(1);
  }
}
