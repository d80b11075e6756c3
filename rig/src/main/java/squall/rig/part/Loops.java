package squall.rig.part;

import com.google.common.base.Throwables;
import com.google.common.collect.Streams;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import squall.rig.history.Event;
import squall.rig.history.Vitals;

/**
 * A part's threads. It measures how late their timers run and how busy they are, which shows
 * whether the rig kept up with its own scenario.
 */
public final class Loops {
  private static final int PROBE_EVERY_MS = 50;
  private static final int REPORT_EVERY_MS = 1000;

  private static final long PROCESS = ThreadLocalRandom.current().nextLong();

  private final RunClock clock;
  private final Consumer<Event> history;
  private final EventLoopGroup group;
  private final List<EventLoop> loops;
  private volatile boolean halted;

  public Loops(int threads, RunClock clock, Consumer<Event> history) {
    this.clock = clock;
    this.history = history;
    group =
        new MultiThreadIoEventLoopGroup(
            threads, new DefaultThreadFactory("rig-loop", true), NioIoHandler.newFactory());
    loops = Streams.stream(group).map(EventLoop.class::cast).toList();
  }

  public List<EventLoop> all() {
    return loops;
  }

  /** Runs a task on a loop at a time of the run. A task that throws spoils the run, and says so. */
  public void at(long atMs, EventLoop loop, Runnable task) {
    if (!halted) {
      clock.at(atMs, loop, () -> guard(task));
    }
  }

  /** Runs a task here and now, unless the part has halted. */
  public void guard(Runnable task) {
    try {
      if (!halted) {
        task.run();
      }
    } catch (RuntimeException e) {
      history.accept(Records.trouble(clock, Throwables.getStackTraceAsString(e)));
    }
  }

  /** Returns once no more of the part's tasks will run. Sockets still work, so they can close. */
  public void halt() throws InterruptedException {
    halted = true;
    for (EventLoop loop : loops) {
      loop.submit(() -> {}).await();
    }
  }

  /** Starts to report the part's vitals. */
  public void watch(String part, IntSupplier connections) {
    for (EventLoop loop : loops) {
      Probe probe = new Probe(part, loop, connections);
      at(0, loop, () -> probe.run(Math.max(0, clock.nowMs())));
    }
  }

  public void stop() throws InterruptedException {
    group.shutdownGracefully(0, 2, TimeUnit.SECONDS).await(10, TimeUnit.SECONDS);
  }

  private final class Probe {
    private final String part;
    private final EventLoop loop;
    private final IntSupplier connections;
    private final Vitals.Builder vitals = Vitals.newBuilder();
    private long reportedMs;
    private long threadNanos;

    Probe(String part, EventLoop loop, IntSupplier connections) {
      this.part = part;
      this.loop = loop;
      this.connections = connections;
    }

    /** A probe that is late does not skip those behind it, or a stall would count only once. */
    void run(long dueMs) {
      long nowMs = clock.nowMs();
      vitals.addLateMs((int) Math.max(0, nowMs - dueMs));
      if (nowMs - reportedMs >= REPORT_EVERY_MS) {
        report(nowMs);
      }
      at(dueMs + PROBE_EVERY_MS, loop, () -> run(dueMs + PROBE_EVERY_MS));
    }

    private void report(long nowMs) {
      long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      ProcessHandle self = ProcessHandle.current();
      vitals
          .setPart(part)
          .setProcess(PROCESS)
          .setBusiestThread((nanos - threadNanos) / 1e6f / (nowMs - reportedMs))
          .setCpuMs(Processes.cpuMs(self))
          .setRssBytes(Processes.rssBytes(self))
          .setConnections(connections.getAsInt());
      history.accept(Records.at(clock).setVitals(vitals).build());
      vitals.clear();
      threadNanos = nanos;
      reportedMs = nowMs;
    }
  }
}
