package squall.core.state;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import squall.core.model.BatchIds;
import squall.core.proto.HeldSweeps;
import squall.core.proto.Notice;
import squall.core.proto.StoredRepairs;
import squall.core.state.batch.Batches;
import squall.core.state.dependencies.Dependants;
import squall.core.state.queue.Permits;
import squall.core.state.queue.Policies;
import squall.core.state.sweep.SweepActs;

/**
 * Makes the partitions agree again after one has gone back to an old copy of its log. A notice that
 * was delivered is never repeated, so permits may have been doubled or lost, and questions or their
 * answers forgotten, or a sweep's parts. Every partition then has its policies issued anew, its
 * dependants ask again, and it says which spread sweeps it holds, a slice at each tick.
 */
public final class Repairs {
  /** Each takes a notice to all partitions. */
  private static final int POLICIES_IN_TICK = 20;

  private static final int DEPENDANTS_IN_TICK = 2_000;
  private static final int BATCHES_IN_TICK = 1_000;

  private final ApplyContext now;
  private final Batches batches;
  private final SweepActs acts;
  private final NoticeOutbox outbox;
  private final Policies policies;
  private final Dependants dependants;
  private final StoredRepairs.Builder left;

  Repairs(
      ApplyContext now,
      Batches batches,
      SweepActs acts,
      NoticeOutbox outbox,
      Policies policies,
      Dependants dependants,
      StoredRepairs stored) {
    this.now = now;
    this.batches = batches;
    this.acts = acts;
    this.outbox = outbox;
    this.policies = policies;
    this.dependants = dependants;
    left = stored.toBuilder();
  }

  StoredRepairs encode() {
    return left.build();
  }

  /** This partition has found the loss. Others may have no way to. */
  public void announceLoss() {
    outbox.post(Notice.newBuilder().setLoss(true));
    begin();
  }

  /** This partition may be on an old copy of its log, whose permits have since gone to others. */
  void distrustPermits() {
    if (policies.forfeitPermits()) {
      announceLoss();
    }
  }

  public void begin() {
    left.setDependantsFrom(ByteString.copyFrom(TableKeys.DEPENDANTS))
        .setPoliciesAfter("")
        .setBatchesFrom(0);
    if (now.partition == Permits.BANK) {
      policies.renewBrake();
    }
  }

  /**
   * Earlier formats left some questions unanswered, so all are asked once more after an upgrade.
   */
  public void repeatOldQuestions() {
    if (now.format >= 8 && !left.getOldQuestionsRepeated()) {
      left.setOldQuestionsRepeated(true);
      if (dependants.anyWaits()) {
        left.setDependantsFrom(ByteString.copyFrom(TableKeys.DEPENDANTS));
      }
    }
  }

  public boolean isBehind() {
    return left.hasDependantsFrom() || left.hasPoliciesAfter() || left.hasBatchesFrom();
  }

  public void doSome() {
    if (left.hasPoliciesAfter()) {
      List<String> names = policies.namesAfter(left.getPoliciesAfter(), POLICIES_IN_TICK);
      names.forEach(policies::renew);
      if (names.size() < POLICIES_IN_TICK) {
        left.clearPoliciesAfter();
      } else {
        left.setPoliciesAfter(names.getLast());
      }
    }
    if (left.hasDependantsFrom()) {
      dependants
          .askAgain(left.getDependantsFrom(), DEPENDANTS_IN_TICK)
          .ifPresentOrElse(left::setDependantsFrom, left::clearDependantsFrom);
    }
    if (left.hasBatchesFrom()) {
      Batches.Slice slice = batches.slice("", left.getBatchesFrom(), BATCHES_IN_TICK, false);
      tellHeld(slice.ids().longStream().filter(BatchIds::isSpread).boxed().toList());
      if (slice.next() == 0) {
        left.clearBatchesFrom();
      } else {
        left.setBatchesFrom(slice.next());
      }
    }
  }

  /** Tells the homes of some spread sweeps that are here, or from their home all the others. */
  public void tellHeld(List<Long> sweeps) {
    Map<Integer, HeldSweeps.Builder> byHome = new TreeMap<>();
    for (long id : sweeps) {
      var held = byHome.computeIfAbsent(BatchIds.home(id), _ -> HeldSweeps.newBuilder());
      held.addSweeps(id);
      long lastAct = acts.last(id);
      if (lastAct != 0) {
        held.putLastActs(id, lastAct);
      }
      if (now.isHomeOf(id) && !requireNonNull(batches.find(id)).blocked) {
        held.addUnblocked(id);
      }
    }
    byHome.forEach(
        (home, held) -> {
          Notice.Builder notice = Notice.newBuilder().setHeld(held);
          outbox.post(home == now.partition ? notice : notice.setTo(home));
        });
  }
}
