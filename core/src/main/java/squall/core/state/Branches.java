package squall.core.state;

import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import squall.core.model.BatchIds;
import squall.core.proto.BatchHeader;
import squall.core.proto.Branch;
import squall.core.proto.Notice;
import squall.core.proto.PastBranch;
import squall.core.proto.RollCall;
import squall.core.state.running.Started;

/**
 * Keeps IDs and epochs from being used twice. A partition may be carrying on from an old copy of
 * its log, whose lost future gave out numbers of its own, unless most of its replicas can show that
 * they have forgotten nothing. Otherwise it starts a new branch, in which its numbers skip ahead at
 * random. Its IDs skip in any case, with each new leader.
 */
public final class Branches {
  /** Leaves half of the epochs for grants that skip nothing. */
  private static final int SKIPPED_EPOCHS_BELOW = 1 << 30;

  private static final int LEAST_EPOCHS_SKIPPED = 1_000;

  /** A skip takes at most one part in this many of the numbers that are left. */
  private static final int SKIP_DIVISOR = 16;

  /** The same for a term that begins no branch. Its number is added, so later ones skip less. */
  private static final int TERM_SKIP_DIVISOR = 1_024;

  private static final int EARLIER_KEPT = 64;

  private Branches() {}

  public static void hear(RollCall call, State state) {
    Branch before = state.now.branch;
    boolean afterLoss = isNewLoss(call.getLossTerm(), before);
    if (call.hasSeed() && (afterLoss || !hasRunUnbroken(before, call, state.now.format))) {
      // A loss is known by its branch's number, and the first branch's would read as none.
      boolean lost = before.getLastLoss() > 0 || (afterLoss && state.now.format >= 7);
      boolean first = before.getVotersCount() == 0 && !lost;
      begin(call.getSeed(), first, state);
    } else if (call.hasSeed() && state.now.format >= 10) {
      // A snapshot of memory brings continuity IDs back too, and to skip IDs costs nothing.
      skipIds(call.getSeed(), TERM_SKIP_DIVISOR + call.getTerm(), state);
    }
    if (afterLoss) {
      Branch begun = state.now.branch;
      Branch.Builder next = begun.toBuilder().setLastLoss(begun.getNumber()).clearToldOfLoss();
      boolean restoring = before.getLastLoss() > before.getNumber();
      state.now.branch = (restoring ? next : next.clearRestoredMs()).build();
    }
    if ((afterLoss || call.getOnTrust()) && state.now.format >= 8) {
      state.repairs.distrustPermits();
    }
    if (call.hasSeed() && state.now.format >= 5) {
      state.now.branch = state.now.branch.toBuilder().setCalledInTerm(call.getTerm()).build();
    }
    Map<String, Long> ids = new TreeMap<>(call.getVotersMap());
    ids.replaceAll((voter, id) -> id != 0 ? id : before.getVotersOrDefault(voter, 0));
    state.now.branch = state.now.branch.toBuilder().clearVoters().putAllVoters(ids).build();
  }

  /** Whether a leader knows of a loss that the log has yet to record. */
  static boolean isNewLoss(long lossTerm, Branch branch) {
    return lossTerm > branch.getCalledInTerm();
  }

  /** Answers another partition's new branch. That one may have lost this one's greeting. */
  public static void hearGreeting(Notice greeting, State state) {
    int from = greeting.getFrom();
    state.outbox.post(Notice.newBuilder().setTo(from).setWelcome(greeting.getBranch()));
    if (!greeting.hasTo() && state.now.branch.getUnwelcomedList().contains(from)) {
      state.outbox.post(Notice.newBuilder().setTo(from).setGreeting(true));
    }
  }

  public static void hearWelcome(Notice welcome, ApplyContext now) {
    if (welcome.getWelcome() == now.branch.getSeed()) {
      List<Integer> rest =
          now.branch.getUnwelcomedList().stream()
              .filter(other -> other != welcome.getFrom())
              .toList();
      now.branch = now.branch.toBuilder().clearUnwelcomed().addAllUnwelcomed(rest).build();
    }
  }

  /**
   * The branch in which a new batch's epochs start at 1. A lost history may have had a part of a
   * sweep that is older than this branch, however late it arrives here. Notices come in order, so a
   * sweep is newer if its home has welcomed the branch.
   */
  public static int ofNewBatch(long id, long submittedMs, ApplyContext now) {
    boolean isNewer =
        now.branch.getGreeted()
            ? !now.branch.getUnwelcomedList().contains(BatchIds.home(id))
            : submittedMs > now.branch.getBeganMs();
    return now.isHomeOf(id) || isNewer ? now.branch.getNumber() : 0;
  }

  /**
   * Whether a sweep that arrives is newer than the last loss here, though perhaps not than a reboot
   * since. It is if its home had heard of that loss, or was restored from the same backup.
   */
  public static boolean isNewerThanLoss(long id, BatchHeader header, ApplyContext now) {
    return toldOfLoss(now.branch, now).contains(BatchIds.home(id))
        || (header.getRestoredMs() != 0 && header.getRestoredMs() == now.branch.getRestoredMs());
  }

  private static List<Integer> toldOfLoss(Branch branch, ApplyContext now) {
    boolean greetedSince = branch.getGreeted() && branch.getNumber() >= branch.getLastLoss();
    return IntStream.range(0, branch.getLastLoss() == 0 ? 0 : now.partitions)
        .filter(
            other ->
                branch.getToldOfLossList().contains(other)
                    || (greetedSince && !branch.getUnwelcomedList().contains(other)))
        .boxed()
        .toList();
  }

  /** Whether a notice may be from before its sender heard of this branch, and so of its loss. */
  public static boolean mayBeFromBefore(Notice notice, ApplyContext now) {
    return now.branch.getUnwelcomedList().contains(notice.getFrom());
  }

  /** Raises a job's epoch for a grant. Its first in a branch later than its own skips ahead. */
  static void raiseEpoch(Started job, Branch branch) {
    int number = branch.getNumber();
    if (job.branch() != number && (job.epoch() > 0 || job.batch.header().getBranch() != number)) {
      int most = Math.max(0, SKIPPED_EPOCHS_BELOW - job.epoch()) / SKIP_DIVISOR;
      int skipped =
          most > LEAST_EPOCHS_SKIPPED
              ? LEAST_EPOCHS_SKIPPED + Math.floorMod(branch.getSeed(), most - LEAST_EPOCHS_SKIPPED)
              : 0;
      job.setEpoch(job.epoch() + skipped);
      job.setSkippedEpochs(job.skippedEpochs() + skipped);
    }
    job.setBranch(number);
    job.setEpoch(job.epoch() + 1);
  }

  /** Tells a branch from others in few digits. It is 0 for the first. */
  public static int tag(Branch branch) {
    return branch.getNumber() == 0 ? 0 : 1 + (int) (branch.getSeed() >>> 40);
  }

  /** Stays the same through all later branches, and so in a cluster that is restored. */
  public static long origin(Branch branch) {
    return branch.getOrigin() != 0 ? branch.getOrigin() : branch.getSeed();
  }

  /**
   * The last point that another branch is sure to share with this one. One that is not known here
   * parted in a lost history, at any time since the first branch.
   */
  public static PastBranch parting(Branch branch, int tag) {
    List<PastBranch> earlier = earlier(branch);
    return earlier.stream()
        .filter(past -> past.hasTag() && past.getTag() == tag)
        .findFirst()
        .orElseGet(() -> earlier.isEmpty() ? PastBranch.getDefaultInstance() : earlier.getFirst());
  }

  /** Of a branch that was begun in a format up to 3, only its own start is known. */
  private static List<PastBranch> earlier(Branch branch) {
    if (branch.getEarlierCount() > 0 || branch.getNumber() == 0) {
      return branch.getEarlierList();
    }
    return List.of(
        PastBranch.newBuilder()
            .setEndIndex(branch.getIndex())
            .setJournalEnd(branch.getJournalStart())
            .build());
  }

  /**
   * A majority of the last roll call's voters shares a replica with every one that has committed an
   * entry since. So does a majority of the present voters, since they change one at a time, unless
   * a leader changed them on an old copy of the log. That leader's own roll call would have told.
   */
  private static boolean hasRunUnbroken(Branch before, RollCall call, int format) {
    if (format >= 5 && call.getOnTrust()) {
      // A voter that was absent may follow now, unbroken, and give up entries that were committed.
      return false;
    }
    long unbroken =
        call.getVotersMap().entrySet().stream()
            .filter(voter -> voter.getValue() != 0)
            .filter(voter -> voter.getValue() == before.getVotersOrDefault(voter.getKey(), 0))
            .count();
    boolean changesVouchedFor = format >= 5 && call.getMembersTerm() <= before.getCalledInTerm();
    return 2 * unbroken > before.getVotersCount()
        || (changesVouchedFor && 2 * unbroken > call.getVotersCount());
  }

  /**
   * The first branch sets a cluster's IDs apart from all others', and leaves epochs alone. Later
   * skips shrink as branches add up, so the serial numbers never run out.
   */
  private static void begin(long seed, boolean first, State state) {
    ApplyContext now = state.now;
    int number = first ? 0 : now.branch.getNumber() + 1;
    skipIds(seed, first ? 2 : SKIP_DIVISOR + number, state);
    state.outbox.skipAhead();
    Branch before = now.branch;
    now.branch =
        Branch.newBuilder()
            .setNumber(number)
            .setLastLoss(before.getLastLoss())
            .setRestoredMs(before.getRestoredMs())
            .addAllToldOfLoss(now.format >= 10 ? toldOfLoss(before, now) : List.of())
            .setSeed(seed)
            .setBeganMs(now.wallMs)
            .setIndex(now.index)
            .setJournalStart(state.completions.end())
            .build();
    if (!first && now.format >= 4) {
      descend(before, now);
      greet(state);
    }
  }

  private static void skipIds(long seed, long divisor, State state) {
    long most = Math.max(1, (BatchIds.SERIALS - state.lastBatch) / divisor);
    state.lastBatch += Math.floorMod(Long.rotateLeft(seed, Integer.SIZE), most);
    state.openBatches.closeThrough(state.lastBatch);
  }

  private static void descend(Branch parent, ApplyContext now) {
    List<PastBranch> earlier = earlier(parent);
    now.branch =
        now.branch.toBuilder()
            .setOrigin(origin(parent))
            .addAllEarlier(Iterables.skip(earlier, Math.max(0, earlier.size() - EARLIER_KEPT)))
            .addEarlier(
                PastBranch.newBuilder()
                    .setTag(tag(parent))
                    .setEndIndex(now.index)
                    .setJournalEnd(now.branch.getJournalStart()))
            .build();
  }

  private static void greet(State state) {
    ApplyContext now = state.now;
    List<Integer> others =
        IntStream.range(0, now.partitions).filter(other -> other != now.partition).boxed().toList();
    now.branch = now.branch.toBuilder().setGreeted(true).addAllUnwelcomed(others).build();
    if (!others.isEmpty()) {
      state.outbox.post(Notice.newBuilder().setGreeting(true));
    }
  }
}
