package squall.core.state;

import com.google.protobuf.ByteString;
import java.util.List;
import squall.core.proto.Notice;
import squall.core.proto.StoredRepairs;

/**
 * Makes the partitions agree again after one has gone back to an old copy of its log. A notice that
 * was delivered is never repeated, so permits may have been doubled or lost, and questions or their
 * answers forgotten. Every partition then has its policies issued anew, and its dependants ask
 * again, a slice at each tick.
 */
public final class Repairs {
  /** Each takes a notice to all partitions. */
  private static final int POLICIES_IN_TICK = 20;

  private static final int DEPENDANTS_IN_TICK = 2_000;

  private final Now now;
  private final Queues queues;
  private final Outbox outbox;
  private final Policies policies;
  private final Dependants dependants;
  private final StoredRepairs.Builder left;

  Repairs(
      Now now,
      Queues queues,
      Outbox outbox,
      Policies policies,
      Dependants dependants,
      StoredRepairs stored) {
    this.now = now;
    this.queues = queues;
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

  public void begin() {
    left.setDependantsFrom(ByteString.copyFrom(Keys.DEPENDANTS)).setPoliciesAfter("");
    if (now.partition == Permits.BANK) {
      outbox.post(Notice.newBuilder().setBraked(queues.isBraked()));
    }
  }

  public boolean isBehind() {
    return left.hasDependantsFrom() || left.hasPoliciesAfter();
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
  }
}
