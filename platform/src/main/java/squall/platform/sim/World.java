package squall.platform.sim;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import squall.platform.Loop;

/**
 * Hosts, their disks and the network between them, run one event at a time on the caller's thread.
 * The same seed and the same calls give the same history. Time passes only inside the run methods.
 */
public final class World {
  /** The Unix time at which every world begins. */
  private static final long EPOCH_MS = 1_800_000_000_000L;

  private static final long SOON_MICROS = 5_000;

  private final SplittableRandom chance;
  private final RandomGenerator testRandom;

  // Most events are due at once, and need not be sorted past all the timers that wait.
  private final PriorityQueue<Event> soon = new PriorityQueue<>();
  private final PriorityQueue<Event> later = new PriorityQueue<>();

  private final Map<String, Host> hosts = new LinkedHashMap<>();
  private final List<Runnable> stepHooks = new ArrayList<>();
  private final SimNetwork network;
  private long skippedMs;
  private Consumer<Halt> haltHandler = World::failOn;
  private @Nullable SimLoop running;
  private long nowMicros;
  private long eventsQueued;
  private long steps;
  private long heldSteps;

  public World(long seed) {
    chance = new SplittableRandom(seed);
    testRandom = chance.split();
    network = new SimNetwork(this, chance.split());
  }

  /** Adds a machine with an empty disk and nothing running. */
  public Host addHost(String address) {
    checkArgument(!hosts.containsKey(address), "%s exists already", address);
    Host host = new Host(this, address, chance.split());
    hosts.put(address, host);
    return host;
  }

  /** In the order in which they were added. */
  public List<Host> hosts() {
    return List.copyOf(hosts.values());
  }

  public SimNetwork network() {
    return network;
  }

  /** A loop on no host, for a test's clients. What its tasks throw comes out of the run methods. */
  public Loop newLoop(String name) {
    return new SimLoop(this, name, null, false, chance.split());
  }

  /** For the test's own choices. Drawing from it does not disturb the world's. */
  public RandomGenerator random() {
    return testRandom;
  }

  /** Time since the world began. */
  public long nowMs() {
    return nowMicros / 1000;
  }

  /** How many tasks have run. */
  public long steps() {
    return steps;
  }

  /** How many of those had waited for a pause or a stall to end. */
  public long heldSteps() {
    return heldSteps;
  }

  void noteHeldStep() {
    heldSteps++;
  }

  /** For a trace: the host and the loop whose task is running, or empty. */
  public String place() {
    return running == null ? "" : running.place();
  }

  /** Runs an action of the test's, such as a fault, after a delay and outside any loop. */
  public void after(long delayMs, Runnable action) {
    at(nowMicros + delayMs * 1000, action);
  }

  /** Adds a check to run after every task of every loop. */
  public void afterEachStep(Runnable hook) {
    stepHooks.add(hook);
  }

  /** Unix time, on a clock that is right. */
  long wallMs() {
    return EPOCH_MS + skippedMs + nowMs();
  }

  /** Moves the date on for all, with nothing happening in between. */
  public void skipAhead(Duration by) {
    skippedMs += by.toMillis();
  }

  /** Says what to do when a process halts itself or a task throws. By default the run fails. */
  public void onHalt(Consumer<Halt> handler) {
    haltHandler = handler;
  }

  public void runFor(long durationMs) {
    runUntil(() -> false, durationMs);
  }

  /** Runs until the condition holds or the time is up, and says whether it holds. */
  public boolean runUntil(BooleanSupplier condition, long limitMs) {
    checkState(running == null, "a task cannot run the world");
    long endMicros = nowMicros + limitMs * 1000;
    while (!condition.getAsBoolean()) {
      PriorityQueue<Event> events =
          later.isEmpty() || (!soon.isEmpty() && soon.element().compareTo(later.element()) < 0)
              ? soon
              : later;
      Event next = events.peek();
      if (next == null || next.atMicros() > endMicros) {
        nowMicros = endMicros;
        return false;
      }
      events.remove();
      nowMicros = next.atMicros();
      next.action().run();
    }
    return true;
  }

  long nowMicros() {
    return nowMicros;
  }

  void at(long atMicros, Runnable action) {
    PriorityQueue<Event> events = atMicros - nowMicros < SOON_MICROS ? soon : later;
    events.add(new Event(atMicros, eventsQueued++, action));
  }

  @Nullable Host host(String address) {
    return hosts.get(address);
  }

  /** The loop whose task is running, if any. */
  @Nullable SimLoop running() {
    return running;
  }

  void step(SimLoop loop, Runnable task) {
    running = loop;
    try {
      task.run();
    } finally {
      running = null;
    }
    steps++;
    for (int i = 0; i < stepHooks.size(); i++) {
      stepHooks.get(i).run();
    }
  }

  /** The handler runs as an event of its own, where the halted code cannot catch what it throws. */
  void halted(Halt halt) {
    at(nowMicros, () -> haltHandler.accept(halt));
  }

  private static void failOn(Halt halt) {
    throw new AssertionError(halt.host() + " halted: " + halt.reason(), halt.cause());
  }

  /** A process stopped itself. Its host is down, and may be started again. */
  public record Halt(Host host, String reason, Throwable cause) {}

  private record Event(long atMicros, long order, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return atMicros != other.atMicros
          ? Long.compare(atMicros, other.atMicros)
          : Long.compare(order, other.order);
    }
  }
}
