package squall.server.dispatch;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import squall.api.Ability;
import squall.api.Hello;
import squall.api.Limits;
import squall.api.Preemptible;
import squall.api.WorkerStatus;
import squall.core.model.Shapes;
import squall.core.proto.Shape;
import squall.server.board.Fit;
import squall.server.board.LaneView;
import squall.server.board.Line;
import squall.server.board.Line.Rank;
import squall.server.board.PlacementKeys;
import squall.server.board.ShapeGroup;
import squall.server.store.StoreHealth;

/** A worker's free room, parked at this server until jobs fill it. The front's loop owns it. */
public final class Pull {
  private static final long UNLIMITED = 1L << 50;

  /** A single call asks for about this many bytes of leases at a time, as its reply is bounded. */
  public static final int ONE_OFF_BYTES = Limits.PAGE_BYTES / 3;

  /** A stream asks for about this many at a time, so that its link sets the pace of grants. */
  static final int STANDING_BYTES = 4 << 20;

  static final int LEAST_STANDING_BYTES = 64 << 10;

  /** Machines of a kind share one, which is then quick to hash and to compare. */
  private static final Interner<Hello> KINDS = Interners.newWeakInterner();

  /** Who gets the leases. */
  public interface Taker {
    /**
     * Each is a serialized Lease. Called also after the pull was closed, for grants that were on
     * their way.
     */
    void take(List<ByteString> leases);

    /** No grant is on its way any more, and nothing that waits fits. */
    void settled();

    /** Whether it has leases that it cannot pass on yet. It opens its pull again once it can. */
    default boolean isBackedUp() {
      return false;
    }

    /** Returns whether it has. */
    default boolean handBackIfBackedUp(List<ByteString> leases) {
      return false;
    }
  }

  final Hello machine;
  final Map<String, String> labels;
  final List<String> traits;

  /** As in a WorkerMessage. It is no part of the hello, which any reader may see. */
  public final int secret;

  final boolean uploadsWithSecret;

  final Taker taker;

  /** A single call, which knows only its free room and gets jobs strictly by age. */
  final boolean oneOff;

  /** Free room, less what is being granted. An offer that is withdrawn can make it negative. */
  long slots;

  private @Nullable Hello kind;
  private long memoryMib;
  private long suspects;
  private int probes;
  private final Map<String, Long> resources = new HashMap<>(0);
  Set<String> failedSetups = Set.of();

  /** Its machine has just joined the fleet, and no job has been asked for. */
  boolean isNewMachine;

  int grantsInFlight;
  long openUntilMs;

  /** Set once it has been opened. */
  @Nullable StoreHealth store;

  private final Eligibility eligibility;

  /** When {@link MachineKinds} last took note of it. */
  long notedMs = Long.MIN_VALUE;

  /** The wide jobs for which it keeps its slots as they come free. */
  @Nullable Line reservedFor;

  /** Lines that its searches have met, and one of whose labels it lacks. */
  final List<Line> unsuited = new ArrayList<>(0);

  private final Predicate<Line> searched = this::passesSearch;

  /** The jobs for which it keeps room while they wait for their team's permits. */
  private @Nullable Line keptFor;

  private long keptJobs;

  /** The room under which it is parked. */
  Parking.@Nullable Room parked;

  private Pull(Hello machine, int secret, Taker taker, boolean oneOff) {
    this.secret = secret;
    uploadsWithSecret = machine.getAbilitiesList().contains(Ability.ABILITY_UPLOADS_WITH_SECRET);
    this.machine = machine;
    labels = Map.copyOf(machine.getLabelsMap());
    traits = PlacementKeys.of(machine);
    this.taker = taker;
    this.oneOff = oneOff;
    isNewMachine = !oneOff && !machine.getReconnect();
    eligibility = new Eligibility(machine, oneOff);
    memoryMib = machine.getMemoryMib() == 0 ? UNLIMITED : 0;
  }

  /** A pull that lasts as long as its worker's stream. It starts with no room. */
  public static Pull standing(Hello machine, int secret, Taker taker) {
    return new Pull(machine, secret, taker, false);
  }

  public static Pull oneOff(Hello room, Taker taker) {
    Pull pull = new Pull(room, 0, taker, true);
    pull.addRoom(room.getSlots(), room.getMemoryMib(), UNLIMITED);
    room.getResourcesMap().forEach(pull::addResource);
    return pull;
  }

  /** One grant's share of the bytes that it asks for at a time. */
  int bytesFor(long slots, long ofSlots) {
    return oneOff
        ? Math.clamp(ONE_OFF_BYTES * slots / ofSlots, 1, ONE_OFF_BYTES)
        : Math.clamp(
            STANDING_BYTES * slots / Math.max(1, machine.getSlots()),
            LEAST_STANDING_BYTES,
            STANDING_BYTES);
  }

  /** What its machine has in common with all that can run the same jobs. */
  public Hello kind() {
    if (kind == null) {
      kind =
          KINDS.intern(machine.toBuilder().clearWorker().clearInstance().clearReconnect().build());
    }
    return kind;
  }

  public void addRoom(long moreSlots, long moreMemoryMib, long moreSuspects) {
    slots += moreSlots;
    memoryMib += machine.getMemoryMib() == 0 ? 0 : moreMemoryMib;
    suspects += moreSuspects;
  }

  public void addResource(String name, long more) {
    resources.merge(name, more, Long::sum);
  }

  public void avoidSetups(Set<String> setupKeys) {
    failedSetups = Fit.withGroups(setupKeys);
  }

  /** Takes in what its worker says of its own failures. */
  public void hear(WorkerStatus status, long nowMs) {
    eligibility.hear(status, nowMs);
  }

  /**
   * Takes in what its speed reports show.
   *
   * @param slowFactor as in {@link squall.api.Slowness}
   * @param probes how many of a sweep's shortest jobs it is to be given, to show its speed
   */
  public void setSpeed(int slowFactor, int probes) {
    eligibility.slowFactor = slowFactor;
    this.probes = probes;
  }

  void setOtherMachines(OtherMachines others) {
    eligibility.others = others;
  }

  /** How many of these jobs are to be probes. Only a sweep with estimates has any. */
  int takeProbes(LaneView lane, int jobs) {
    int taken = lane.length() == 0 ? 0 : Math.min(probes, jobs);
    probes -= taken;
    return taken;
  }

  public List<String> barredSweeps() {
    return eligibility.barredSweeps();
  }

  public boolean admits(Line line) {
    return eligibility.test(line);
  }

  public long freeSlots() {
    return slots;
  }

  public long freeMemoryMib() {
    return memoryMib;
  }

  public boolean awaitsGrants() {
    return grantsInFlight > 0;
  }

  /** Takes room for jobs, or with a negative number gives it back. */
  void occupy(Shape shape, long jobs) {
    addRoom(-jobs * shape.getSlots(), -jobs * shape.getMemoryMib(), shape.getSuspect() ? -jobs : 0);
    if (shape.getUseCount() > 0) {
      shape.getUseMap().forEach((name, count) -> addResource(name, -jobs * count));
    }
  }

  /** How many jobs of a shape that it {@link #suits} would fit now. */
  long roomFor(Shape shape) {
    long jobs =
        Math.min(Math.min(slots, machine.getSlots()) / shape.getSlots(), resourcesFor(shape));
    if (shape.getMemoryMib() != 0) {
      jobs = Math.min(jobs, memoryMib / Integer.toUnsignedLong(shape.getMemoryMib()));
    }
    return Math.max(0, shape.getSuspect() ? Math.min(jobs, suspects) : jobs);
  }

  /** As for its shape, but without what it keeps from that line. */
  long roomFor(Line line) {
    Shape shape = line.key().getShape();
    return keptFor == null
            || keptFor.equals(line)
            || line.key().getPriority() > keptFor.key().getPriority()
        ? roomFor(shape)
        : besideKept(keptFor, () -> roomFor(shape));
  }

  /** How many such jobs its free resources are enough for. */
  public long resourcesFor(Shape shape) {
    long jobs = UNLIMITED;
    if (shape.getUseCount() > 0) {
      for (var use : shape.getUseMap().entrySet()) {
        jobs =
            Math.min(jobs, Math.max(0, resources.getOrDefault(use.getKey(), 0L)) / use.getValue());
      }
    }
    return jobs;
  }

  /** The same, if these of its jobs made way. */
  public long roomAfter(Shape shape, List<Preemptible> going) {
    going.forEach(jobs -> addRoom(jobs, 1));
    long room = roomFor(shape);
    going.forEach(jobs -> addRoom(jobs, -1));
    return room;
  }

  private void addRoom(Preemptible jobs, long times) {
    addRoom(times * jobs.getSlots(), times * jobs.getMemoryMib(), 0);
    jobs.getResourcesMap().forEach((name, count) -> addResource(name, times * count));
  }

  /** Whether it keeps its room for wide jobs of a higher priority. */
  public boolean isKeptAbove(int priority) {
    Rank awaited = awaited();
    return (awaited != null && awaited.priority() > priority)
        || (keptFor != null && keptFor.key().getPriority() > priority);
  }

  /** Keeps room for so many of a line's jobs from all but more urgent ones. Null ends that. */
  public void keepFor(@Nullable Line line, long jobs) {
    keptFor = line;
    keptJobs = jobs;
  }

  public @Nullable Line keptFor() {
    return keptFor;
  }

  /** Looks at the room that is not kept. It keeps no slots for a job whose resources are in use. */
  <T extends @Nullable Object> T besideKept(Line kept, Supplier<T> look) {
    Shape whole = kept.key().getShape();
    Shape shape =
        resourcesFor(whole) > 0 ? whole : Shape.newBuilder().putAllUse(whole.getUseMap()).build();
    long jobs = Math.min(keptJobs, kept.startableButForTeam());
    occupy(shape, jobs);
    T seen = look.get();
    occupy(shape, -jobs);
    return seen;
  }

  /** Whether it has room for a job of this line, and keeps that for no other. */
  public boolean wouldTake(Line line) {
    if (roomFor(line) == 0 || !suits(line.key().getShape()) || !admits(line)) {
      return false;
    }
    return line.equals(keptFor) || awaited() == null;
  }

  Fit fitNow() {
    return new Fit(0, Math.clamp(memoryMib, 0, wholeMemoryMib(machine)), failedSetups, searched);
  }

  Fit fitIfEmpty() {
    return new Fit(0, wholeMemoryMib(machine), failedSetups, searched);
  }

  /** For the jobs that only its running jobs' memory keeps out. */
  Fit fitOnlyIfEmpty() {
    return new Fit(Math.max(0, memoryMib) + 1, wholeMemoryMib(machine), failedSetups, searched);
  }

  private boolean passesSearch(Line line) {
    if (line.lackedLabel(labels) != null) {
      unsuited.add(line);
      return false;
    }
    return eligibility.test(line);
  }

  /** How far it is from having room for such a job. Resources come first, as it waits for those. */
  double shortfall(Shape shape) {
    long devices = 0;
    for (var use : shape.getUseMap().entrySet()) {
      devices += Math.max(0, use.getValue() - resources.getOrDefault(use.getKey(), 0L));
    }
    return devices > 0
        ? 2.0 + devices
        : lackingPart(slots, shape.getSlots())
            + lackingPart(memoryMib, Integer.toUnsignedLong(shape.getMemoryMib()));
  }

  private static double lackingPart(long free, long needed) {
    return needed == 0 ? 0 : Math.clamp(1 - (double) free / needed, 0.0, 1.0);
  }

  private static long wholeMemoryMib(Hello machine) {
    return machine.getMemoryMib() == 0 ? UNLIMITED : Integer.toUnsignedLong(machine.getMemoryMib());
  }

  /** A machine that runs a suspect would keep its room for another in vain. */
  boolean mayWaitFor(Shape shape) {
    return !shape.getSuspect() || suspects > 0;
  }

  /** The wide jobs for which it keeps its room, if any still wait. */
  @Nullable Rank awaited() {
    Line line = stillReservedFor();
    return line == null || resourcesFor(line.key().getShape()) == 0 ? null : line.rank();
  }

  /** The same while too few of their resources are free. Until then it keeps only those. */
  @Nullable Rank awaitedForResources() {
    Line line = stillReservedFor();
    return line == null || resourcesFor(line.key().getShape()) > 0 ? null : line.rank();
  }

  private @Nullable Line stillReservedFor() {
    Line line = reservedFor;
    return line != null
            && mayWaitFor(line.key().getShape())
            && line.hasAvailable()
            && fitIfEmpty().allows(line)
        ? line
        : null;
  }

  /** Whether it could run some of the group's jobs. */
  boolean suits(ShapeGroup group) {
    Lack lack = lack(group.shape());
    return eligibility.mayNowTake(group.shape())
        && (lack == null || (lack == Lack.DEDICATED && group.requiresLabels()));
  }

  boolean suits(Shape shape) {
    return eligibility.mayNowTake(shape) && lack(shape) == null;
  }

  /** Why the machine could not run such a job even if it were empty, or null if it could. */
  public @Nullable Lack lack(Shape shape) {
    if (shape.hasPlacement() && !eligibility.isAmong(shape.getPlacement())) {
      return Lack.PLACEMENT;
    }
    Lack lack = lack(machine, failedSetups, shape);
    return (lack == null || lack == Lack.DEDICATED)
            && Shapes.needsStore(shape)
            && isRefusedByStore()
        ? Lack.FILES
        : lack;
  }

  private boolean isRefusedByStore() {
    return store != null
        && !machine.getAbilitiesList().contains(Ability.ABILITY_SIGNED_MD5)
        && store.needsSignedMd5();
  }

  static @Nullable Lack lack(Hello machine, Set<String> failedSetups, Shape shape) {
    if (shape.getSlots() > machine.getSlots()) {
      return Lack.SLOTS;
    }
    if (Integer.toUnsignedLong(shape.getMemoryMib()) > wholeMemoryMib(machine)) {
      return Lack.MEMORY;
    }
    if (shape.getRequireCount() > 0 && !hasLabels(machine, shape.getRequireMap())) {
      return Lack.LABELS;
    }
    if (shape.getSecretsCount() > 0
        && !machine.getSecretsList().containsAll(shape.getSecretsList())) {
      return Lack.SECRETS;
    }
    if (shape.getUseCount() > 0 && !hasResources(machine, shape.getUseMap())) {
      return Lack.RESOURCES;
    }
    if (Shapes.needsStore(shape) && !machine.getAbilitiesList().contains(Ability.ABILITY_FILES)) {
      return Lack.FILES;
    }
    if (shape.getEarlierStoresCount() > 0
        && !Collections.disjoint(machine.getLackedStoresList(), shape.getEarlierStoresList())) {
      return Lack.EARLIER_STORE;
    }
    if (shape.getImage() && !machine.getAbilitiesList().contains(Ability.ABILITY_IMAGES)) {
      return Lack.IMAGES;
    }
    if (shape.getReports()
        && !machine
            .getAbilitiesList()
            .containsAll(List.of(Ability.ABILITY_REPORTS, Ability.ABILITY_OWED_CASES))) {
      return Lack.REPORTS;
    }
    if (shape.getWatched() && !machine.getAbilitiesList().contains(Ability.ABILITY_WATCH)) {
      return Lack.WATCH;
    }
    if (Fit.bars(failedSetups, shape.getSetupKey())) {
      return Lack.SETUP;
    }
    // It comes last, since a group's shape may leave out the labels of its jobs.
    return machine.getDedicated()
            && !Shapes.runsNothing(shape)
            && shape.getRequireCount() + shape.getUseCount() == 0
        ? Lack.DEDICATED
        : null;
  }

  private static boolean hasResources(Hello machine, Map<String, Integer> use) {
    return use.entrySet().stream()
        .allMatch(one -> one.getValue() <= machine.getResourcesOrDefault(one.getKey(), 0));
  }

  private static boolean hasLabels(Hello machine, Map<String, String> required) {
    return machine.getLabelsMap().entrySet().containsAll(required.entrySet());
  }

  /** What a machine may lack. */
  public enum Lack {
    DEDICATED,
    SLOTS,
    MEMORY,
    LABELS,
    SECRETS,
    RESOURCES,
    FILES,
    EARLIER_STORE,
    IMAGES,
    REPORTS,
    WATCH,
    SETUP,
    PLACEMENT
  }
}
