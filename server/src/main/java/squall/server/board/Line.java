package squall.server.board;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import squall.core.model.ScarceThings;
import squall.core.proto.LaneKey;
import squall.core.proto.Shape;

/** The lanes that have one key, in all partitions: jobs that are alike to the dispatcher. */
public final class Line extends Ranking.Member<Line> {
  final LaneKey key;
  final List<ScarceThings.Need> things;

  /** Sorted, and far quicker to go through than its shape's. */
  private final List<Map.Entry<String, String>> labels;

  /** The labels of the machine that was last found to have them all. */
  private @Nullable Object suitedLabels;

  // These change only when it moves to another group.
  Siblings family;
  Contender contender;

  final long id;
  final long seenMs;
  final long seenGrants;
  final List<LaneView> lanes = new ArrayList<>(2);

  /** When this server last served it, counted in grants; 0 for never. */
  long served;

  /** The sum of its lanes' startable jobs. */
  long startable;

  // Its place among its queue's lines, where it is while it has any `partitions`.
  private final int priority;
  private int length;
  private long oldestMs;
  private boolean requeued;

  /** Its lanes with jobs, which may be more than the bits of its partitions. */
  private int filledLanes;

  /**
   * The order of dispatch: priority, then the team and then the queue furthest below its share,
   * then age. Within a queue, each large sweep takes turns with the rest, so that nothing is stuck
   * behind one. Of one sweep's lines, that with the longest job comes first, then one with requeued
   * jobs, and then that which needs the most memory.
   */
  public record Rank(
      Line line,
      int priority,
      double teamShare,
      double teamTurn,
      double share,
      double queueTurn,
      long served,
      int length,
      long oldestMs,
      boolean requeued)
      implements Comparable<Rank> {
    public static @Nullable Rank better(@Nullable Rank first, @Nullable Rank second) {
      return first == null || (second != null && second.compareTo(first) < 0) ? second : first;
    }

    @Override
    public int compareTo(Rank other) {
      int order = Integer.compare(other.priority, priority);
      order = order != 0 ? order : Double.compare(teamShare, other.teamShare);
      order = order != 0 ? order : Double.compare(teamTurn, other.teamTurn);
      order = order != 0 ? order : Double.compare(share, other.share);
      order = order != 0 ? order : Double.compare(queueTurn, other.queueTurn);
      return order != 0 ? order : compareInQueue(other);
    }

    Rank in(QueueView team) {
      return new Rank(
          line,
          priority,
          team.share(),
          team.turn,
          share,
          queueTurn,
          served,
          length,
          oldestMs,
          requeued);
    }

    int compareInQueue(Rank other) {
      int order = Integer.compare(other.priority, priority);
      order = order != 0 ? order : Long.compare(served, other.served);
      order = order != 0 ? order : Integer.compare(other.length, length);
      order = order != 0 ? order : Long.compare(oldestMs, other.oldestMs);
      order = order != 0 ? order : Boolean.compare(other.requeued, requeued);
      order = order != 0 ? order : Long.compare(other.line.memoryMib, line.memoryMib);
      return order != 0 ? order : Long.compare(line.id, other.line.id);
    }
  }

  private long leaseBytes;
  private long unfitUntilMs = Long.MIN_VALUE;
  private boolean awaitsOthers;
  private long offeredMs;
  private boolean permitsFarOff;
  private boolean keepsPermits;
  private long wantsRoomSinceMs = Long.MAX_VALUE;

  /** When a job last left it. */
  long leftMs;

  /** 0 until it is first needed. */
  private int shapeHash;

  Line(LaneKey key, Siblings family, long id, long seenMs, long seenGrants) {
    super(id);
    this.key = key;
    this.family = family;
    contender = family.contender;
    this.id = id;
    this.seenMs = seenMs;
    offeredMs = seenMs;
    leftMs = Long.MIN_VALUE;
    this.seenGrants = seenGrants;
    priority = key.getPriority();
    memoryMib = Integer.toUnsignedLong(key.getShape().getMemoryMib());
    topMemoryMib = memoryMib;
    Shape shape = key.getShape();
    things = ScarceThings.of(shape.getRequireMap(), shape.getUseMap(), shape.getPool());
    labels =
        shape.getRequireMap().entrySet().stream()
            .map(Map.Entry::copyOf)
            .sorted(Map.Entry.comparingByKey())
            .toList();
  }

  /** Gives up its place, until it is ranked again. */
  void unrank() {
    if (partitions != 0) {
      family.ranked.remove(this);
      contender.rankedLines--;
      partitions = 0;
    }
    family.markStale();
  }

  /**
   * Takes its place anew, after its lanes have changed. Returns whether it has jobs in new ones.
   */
  boolean rerank() {
    long nowIn = 0;
    int nowFilled = 0;
    int nowLength = 0;
    long nowOldestMs = Long.MAX_VALUE;
    boolean nowRequeued = false;
    for (LaneView lane : lanes) {
      if (lane.unasked() > 0) {
        nowIn |= lane.partition.bit;
        nowFilled++;
        nowLength = Math.max(nowLength, lane.length);
        nowOldestMs = Math.min(nowOldestMs, lane.oldestMs());
        nowRequeued |= lane.requeued() > 0;
      }
    }

    boolean gained = nowFilled > filledLanes || (nowIn & ~partitions) != 0;
    boolean same = nowIn == partitions && nowFilled == filledLanes;
    if (same && nowOldestMs == oldestMs && nowLength == length && nowRequeued == requeued) {
      return false;
    }

    unrank();
    partitions = nowIn;
    filledLanes = nowFilled;
    oldestMs = nowOldestMs;
    length = nowLength;
    requeued = nowRequeued;
    if (partitions != 0) {
      family.ranked.add(this);
      contender.rankedLines++;
    }
    return gained;
  }

  public Rank rank() {
    return contender.team == null ? rankInTeam() : rankInTeam().in(contender.team);
  }

  /** As if its queue were a team by itself. */
  Rank rankInTeam() {
    QueueView queue = queue();

    return new Rank(
        this,
        priority,
        queue.share(),
        queue.turn,
        queue.share(),
        queue.turn,
        family.turns.served,
        length,
        oldestMs,
        requeued);
  }

  /** The order of {@link Rank}, among lines that take their turns alike. */
  @Override
  public int compareTo(Line other) {
    int order = Integer.compare(other.priority, priority);
    order = order != 0 ? order : Integer.compare(other.length, length);
    order = order != 0 ? order : Long.compare(oldestMs, other.oldestMs);
    order = order != 0 ? order : Boolean.compare(other.requeued, requeued);
    order = order != 0 ? order : Long.compare(other.memoryMib, memoryMib);
    return order != 0 ? order : Long.compare(id, other.id);
  }

  public LaneKey key() {
    return key;
  }

  /** The first of its jobs' labels that a machine with these lacks. They must never change. */
  @SuppressWarnings("ReferenceEquality") // To compare the maps would cost what this saves.
  public @Nullable String lackedLabel(Map<String, String> ofMachine) {
    if (ofMachine != suitedLabels) {
      for (var label : labels) {
        if (!label.getValue().equals(ofMachine.get(label.getKey()))) {
          return label.getKey();
        }
      }
      suitedLabels = ofMachine;
    }
    return null;
  }

  public int slots() {
    return key.getShape().getSlots();
  }

  public QueueView queue() {
    return contender.queue;
  }

  /** What it shares the fleet as: its team, or else its queue. */
  public QueueView sharer() {
    return contender.team == null ? contender.queue : contender.team;
  }

  public ShapeGroup group() {
    return contender.group;
  }

  /** How many lines of its queue and group have jobs, itself included. */
  public int siblings() {
    return contender.rankedLines;
  }

  /** The one of those that is to be served next. */
  public @Nullable Line nextSibling(Fit fit) {
    Rank next = contender.best(fit);
    return next == null ? null : next.line;
  }

  public List<LaneView> lanes() {
    return Collections.unmodifiableList(lanes);
  }

  /** Jobs that are worth asking for now. */
  public long available() {
    long jobs = 0;
    for (LaneView lane : lanes) {
      jobs += lane.available();
    }
    return jobs;
  }

  public boolean hasAvailable() {
    for (LaneView lane : lanes) {
      if (lane.available() > 0) {
        return true;
      }
    }
    return false;
  }

  /** Since when, on this server's monotonic clock, it has had jobs. */
  public long seenMs() {
    return seenMs;
  }

  /** When it last came to have jobs to give, as when a cap made room. */
  public long offeredMs() {
    return offeredMs;
  }

  public void noteOffered(long nowMs) {
    offeredMs = nowMs;
    if (key.getShape().hasPlacement() && !key.getShape().getPlacement().getRecords()) {
      queue().secondRunOfferedMs = nowMs;
    }
  }

  /** Whether the machine that its jobs avoid is still to leave them to others. */
  public boolean awaitsOthers() {
    return awaitsOthers;
  }

  public void setAwaitsOthers(boolean awaits) {
    awaitsOthers = awaits;
  }

  /** As {@link #offeredMs}, for any second run of its queue. */
  public long secondRunOfferedMs() {
    return queue().secondRunOfferedMs;
  }

  /** About how large its leases have lately been, or 0 before the first. */
  public long leaseBytes() {
    return leaseBytes;
  }

  /** It rises at once and falls slowly, as resumed jobs may come among fresh ones. */
  public void noteLeaseBytes(long bytes) {
    leaseBytes = Math.max(bytes, leaseBytes * 7 / 8);
  }

  /** Its team's jobs run on, so no machine is to keep room for it yet. */
  public void notePermitsFarOff(boolean farOff) {
    permitsFarOff = farOff;
  }

  /** Its team is to wait for a machine, so permits that lie unused do not end its turn. */
  public void noteKeepsPermits(boolean keeps) {
    keepsPermits = keeps;
  }

  boolean keepsPermits() {
    return keepsPermits;
  }

  /** For how long this server has wanted to keep a machine for it, which it does now. */
  public long noteWantsRoom(long nowMs) {
    wantsRoomSinceMs = Math.min(wantsRoomSinceMs, nowMs);
    return nowMs - wantsRoomSinceMs;
  }

  public boolean arePermitsFarOff() {
    return permitsFarOff;
  }

  public long leftMs() {
    return leftMs;
  }

  /** How many of its jobs could start now, given machines and room under their team's limit. */
  public long startableButForTeam() {
    long jobs = 0;
    for (LaneView lane : lanes) {
      jobs += lane.partition.grants() ? lane.startable : 0;
    }
    long room = Math.min(jobs, queue().room());
    return contender.pool == null ? room : Math.min(room, contender.pool.room());
  }

  /** No connected machine can take its jobs, which is taken to be so until this time. */
  public void noteUnfit(long untilMs) {
    unfitUntilMs = untilMs;
  }

  boolean isUnfit(long nowMs) {
    return nowMs < unfitUntilMs;
  }

  public boolean wasServed() {
    return served > 0;
  }

  /** Whether it must leave its permits to more urgent jobs that wait for the same machines. */
  boolean isOutranked() {
    return queue().outranks(this)
        || (contender.pool != null && contender.pool.outranks(this))
        || (contender.team != null && contender.team.outranks(this));
  }

  int shapeHash() {
    shapeHash = shapeHash == 0 ? PassedOver.hash(key.getShape()) : shapeHash;
    return shapeHash;
  }
}
