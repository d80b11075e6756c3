package squall.core.state;

import com.google.common.primitives.Longs;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import squall.core.model.Codecs;
import squall.core.model.Store;
import squall.core.proto.Delivered;
import squall.core.proto.Notice;
import squall.core.proto.OutboxQuery;
import squall.core.proto.OutboxState;
import squall.core.proto.Parcel;
import squall.core.proto.StoredOutbox;
import squall.core.proto.WaitingNotices;
import squall.core.state.batch.Batch;
import squall.core.state.batch.Batches;
import squall.core.state.queue.Queues;

/**
 * How one partition's commit takes effect in others. Each addressee gets its notices in order, at
 * its own pace, so one that is down holds up no other. A notice may arrive any number of times, and
 * is heeded only if its number is new in its sender's branch.
 */
public final class NoticeOutbox {
  private static final int NOTICES_IN_PARCEL = 256;
  private static final int PARCEL_BYTES = 128 << 10;

  private static final int LARGE_PARCEL_BYTES = 2 << 20;
  private static final long NUMBERS_IN_MS = 1 << 10;
  private static final long LEAST_SKIPPED = 1 << 20;

  private static final long UNKNOWN = -1;

  private final Store store;
  private final ApplyContext now;
  private final Queues queues;
  private final Batches batches;

  /** By addressee: the numbers of its notices, each of which is stored once. */
  private final List<ArrayDeque<Long>> waiting;

  /** By addressee: how many of those are greetings or welcomes, for which nobody waits. */
  private final int[] greetings;

  private final long[] heard;
  private final long[] heardChanged;

  /** By sender: the branch that {@link #heard} is of. The numbers of its others are stored. */
  private final long[] heardBranch;

  /** By addressee: the number of the last notice that it is known to have had. */
  private final long[] lastDelivered;

  private long last;
  private int policies;

  NoticeOutbox(Store store, ApplyContext now, Queues queues, Batches batches, StoredOutbox stored) {
    this.store = store;
    this.now = now;
    this.queues = queues;
    this.batches = batches;
    last = stored.getLast();
    policies = stored.getPolicies();
    heard = byPartition(stored.getHeardList());
    heardChanged = byPartition(stored.getHeardChangedList());
    heardBranch = byPartition(stored.getHeardBranchesList());
    lastDelivered = byPartition(stored.getLastDeliveredList());
    if (stored.getLastDeliveredCount() == 0 && last > 0) {
      Arrays.fill(lastDelivered, UNKNOWN);
    }
    waiting = IntStream.range(0, now.partitions).mapToObj(_ -> new ArrayDeque<Long>(0)).toList();
    greetings = new int[now.partitions];
    for (int to = 0; to < stored.getWaitingCount(); to++) {
      greetings[to] = stored.getWaiting(to).getGreetings();
      waiting.get(to).addAll(stored.getWaiting(to).getSequencesList());
    }
    if (stored.getWaitingCount() == 0) {
      readFormat3(stored);
    }
  }

  private void readFormat3(StoredOutbox stored) {
    long sequence = stored.getDelivered() - stored.getRecentChangedCount();
    for (long changed : stored.getRecentChangedList()) {
      addChanged(++sequence, changed);
    }
    while (sequence < last) {
      enqueue(notice(++sequence));
    }
  }

  StoredOutbox encode() {
    StoredOutbox.Builder stored =
        StoredOutbox.newBuilder()
            .setLast(last)
            .setPolicies(policies)
            .addAllHeard(Longs.asList(heard))
            .addAllHeardBranches(Longs.asList(heardBranch))
            .addAllLastDelivered(Longs.asList(lastDelivered))
            .addAllHeardChanged(Longs.asList(heardChanged));
    for (int to = 0; to < now.partitions; to++) {
      stored.addWaiting(
          WaitingNotices.newBuilder().addAllSequences(waiting.get(to)).setGreetings(greetings[to]));
    }
    return stored.build();
  }

  /** Notices that some addressee has yet to get. */
  public int size() {
    return queues.totals().getOutbox();
  }

  /** Policies that some partition has yet to get, and that take a trip each. */
  public int policies() {
    return policies;
  }

  /**
   * Keeps numbers, and so the generations of caps, apart from those of a lost history. Whether a
   * notice is heeded does not rest on this, nor on the time.
   */
  void skipAhead() {
    last = Math.max(last, now.wallMs * NUMBERS_IN_MS) + LEAST_SKIPPED;
  }

  /** The number of the last notice from a partition that has been heeded, or is being so. */
  public long heard(int from) {
    return heard[from];
  }

  /** Whether a notice waits for any partition but this one and another. */
  public boolean owesAnyBut(int other) {
    return IntStream.range(0, now.partitions)
        .anyMatch(to -> to != other && to != now.partition && !waiting.get(to).isEmpty());
  }

  public long nextSequence() {
    return last + 1;
  }

  /** Returns the notice's number. It may be addressed to this partition itself. */
  public long post(Notice.Builder draft) {
    draft.setBranch(now.format >= 4 ? now.branch.getSeed() : 0);
    Notice notice = draft.setFrom(now.partition).setSequence(++last).build();
    store.put(TableKeys.notice(last), notice.toByteArray());
    enqueue(notice);
    policies += isSetting(notice) && now.format >= 5 ? 1 : 0;
    var totals = queues.changeTotals();
    totals.setOutbox(totals.getOutbox() + 1);
    return last;
  }

  /** Returns the notice for all partitions, if any, that has thereby reached the last of them. */
  public @Nullable Notice delivered(Delivered delivered) {
    long sequence = delivered.getSequence();
    List<ArrayDeque<Long>> lines =
        delivered.hasTo() ? List.of(waiting.get(delivered.getTo())) : waiting;
    if (!delivered.hasTo() && waits(sequence - 1)) {
      return null;
    }
    boolean isNews = lines.stream().anyMatch(line -> startsBy(line, sequence));
    Notice complete = null;
    for (int i = 0; i < lines.size(); i++) {
      ArrayDeque<Long> line = lines.get(i);
      while (startsBy(line, sequence)) {
        Notice notice = notice(line.remove());
        int to = delivered.hasTo() ? delivered.getTo() : i;
        lastDelivered[to] = notice.getSequence();
        greetings[to] = Math.max(0, greetings[to] - (isGreeting(notice) ? 1 : 0));
        if (notice.hasTo() || !othersLack(notice.getSequence())) {
          store.delete(TableKeys.notice(notice.getSequence()));
          var totals = queues.changeTotals();
          totals.setOutbox(totals.getOutbox() - 1);
          policies = Math.max(0, policies - (isSetting(notice) ? 1 : 0));
          complete = notice.hasTo() ? complete : notice;
        }
      }
    }
    if (isNews) {
      addChanged(sequence, delivered.getChanged());
      noteAddressees();
    }
    return complete;
  }

  /** What the addressees of a notice have reported so far. It is kept, for repeats of its call. */
  public long changed(long sequence) {
    byte[] stored = store.get(TableKeys.noticeChanged(sequence));
    return stored == null ? 0 : Longs.fromByteArray(stored);
  }

  /**
   * Heeds each notice once, and gives every copy of the parcel the figure of its last.
   *
   * @param onLoss is run if the two partitions disagree on the notice before a new one, as only
   *     happens when one of them has gone back to an old copy of its log
   */
  public long hear(Parcel parcel, ToLongFunction<Notice> heed, Runnable onLoss) {
    long changed = 0;
    long before = parcel.hasAfter() ? parcel.getAfter() : UNKNOWN;
    for (Notice notice : parcel.getNoticesList()) {
      int from = notice.getFrom();
      if (notice.getSequence() > heardIn(from, notice.getBranch())
          && (notice.hasTo() || from != now.partition)) {
        if (now.format >= 4
            && before != UNKNOWN
            && before != heard[from]
            && from != now.partition) {
          onLoss.run();
        }
        turnTo(from, notice.getBranch());
        heard[from] = notice.getSequence();
        heardChanged[from] = heed.applyAsLong(notice);
      }
      before = notice.getSequence();
      changed = notice.getSequence() == heard[from] ? heardChanged[from] : 0;
    }
    return changed;
  }

  private long heardIn(int from, long branch) {
    if (branch == heardBranch[from]) {
      return heard[from];
    }
    byte[] stored = store.get(TableKeys.heard(from, branch));
    return stored == null ? 0 : Longs.fromByteArray(stored);
  }

  private void turnTo(int from, long branch) {
    if (branch != heardBranch[from]) {
      store.put(TableKeys.heard(from, heardBranch[from]), Longs.toByteArray(heard[from]));
      heardBranch[from] = branch;
    }
  }

  OutboxState state(OutboxQuery query) {
    OutboxState.Builder state = OutboxState.newBuilder().setLast(last);
    if (query.hasTo()) {
      Parcel parcel = parcel(query.getTo()).build();
      if (query.getOnlySmall() && parcel.getSerializedSize() > LARGE_PARCEL_BYTES) {
        return state.setHasLargeParcel(true).build();
      }
      long jobs = parcel.getNoticesList().stream().mapToLong(this::jobsToWalk).sum();
      return state.setParcel(parcel).setJobsToWalk(jobs).build();
    }
    return state.addAllAddressees(addressees()).setChanged(changed(query.getSequence())).build();
  }

  /** The parts of a sweep are about equal. */
  private int jobsToWalk(Notice notice) {
    Batch part = notice.hasAct() ? batches.find(notice.getSweep()) : null;
    return part == null ? 0 : part.total();
  }

  private Parcel.Builder parcel(int to) {
    Parcel.Builder parcel = Parcel.newBuilder();
    if (lastDelivered[to] != UNKNOWN) {
      parcel.setAfter(lastDelivered[to]);
    }
    long bytes = 0;
    for (long sequence : waiting.get(to)) {
      Notice notice = notice(sequence);
      parcel.addNotices(notice);
      bytes += notice.getSerializedSize();
      if (endsParcel(notice)
          || parcel.getNoticesCount() == NOTICES_IN_PARCEL
          || bytes > PARCEL_BYTES) {
        break;
      }
    }
    return parcel;
  }

  /** A lone partition sends itself what is for all, so that it is delivered in the same way. */
  private void enqueue(Notice notice) {
    boolean newAddressee = false;
    for (int to = 0; to < now.partitions; to++) {
      if (notice.hasTo() ? to == notice.getTo() : to != now.partition || now.partitions == 1) {
        newAddressee |= isGreeting(notice) ? waiting.get(to).isEmpty() : !isAddressee(to);
        greetings[to] += isGreeting(notice) ? 1 : 0;
        waiting.get(to).add(notice.getSequence());
      }
    }
    if (newAddressee) {
      noteAddressees();
    }
  }

  private static boolean isSetting(Notice notice) {
    return notice.hasPolicy() && !notice.getOnlyHeld();
  }

  /** A parcel brings back the figure of its last notice. Holds and the brake need none. */
  private static boolean endsParcel(Notice notice) {
    return !notice.hasTo() && !notice.getOnlyHeld() && !notice.hasBraked();
  }

  private static boolean isGreeting(Notice notice) {
    return notice.hasGreeting() || notice.hasWelcome();
  }

  private void noteAddressees() {
    var totals = queues.changeTotals().clearAddressees().addAllAddressees(addressees());
    totals.clearToGreet();
    IntStream.range(0, now.partitions)
        .filter(to -> greetings[to] > 0 && !isAddressee(to))
        .forEach(totals::addToGreet);
  }

  private List<Integer> addressees() {
    return IntStream.range(0, now.partitions).filter(this::isAddressee).boxed().toList();
  }

  private boolean isAddressee(int partition) {
    return waiting.get(partition).size() > greetings[partition];
  }

  /** Whether any addressee lacks a notice up to this one. */
  private boolean waits(long sequence) {
    return waiting.stream().anyMatch(line -> startsBy(line, sequence));
  }

  /** The same for a notice to all, which is in every line but this partition's own. */
  private boolean othersLack(long sequence) {
    return IntStream.range(0, now.partitions)
        .anyMatch(to -> to != now.partition && startsBy(waiting.get(to), sequence));
  }

  private static boolean startsBy(ArrayDeque<Long> line, long sequence) {
    return !line.isEmpty() && line.element() <= sequence;
  }

  private void addChanged(long sequence, long changed) {
    if (changed != 0) {
      store.put(TableKeys.noticeChanged(sequence), Longs.toByteArray(changed(sequence) + changed));
    }
  }

  private Notice notice(long sequence) {
    return Codecs.parse(
        Notice.parser(), Objects.requireNonNull(store.get(TableKeys.notice(sequence))));
  }

  private long[] byPartition(List<Long> stored) {
    return Arrays.copyOf(Longs.toArray(stored), now.partitions);
  }
}
