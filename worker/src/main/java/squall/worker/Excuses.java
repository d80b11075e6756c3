package squall.worker;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Collectors;

/** The families of jobs whose quick failures this machine reports without doubting itself. */
final class Excuses {
  private static final long LASTS_MS = 60_000;
  private static final int REMEMBERED = 1_000;

  /** So many failures are first taken on this machine's word alone, and twice as many each time. */
  private static final int FIRST_ALLOWANCE = 240;

  private final Scheduler scheduler;
  private final Set<String> confirmed = new HashSet<>();
  private final SequencedSet<String> gettingOn = new LinkedHashSet<>();
  private long confirmedUntilMs = Long.MIN_VALUE;
  private Set<String> unconfirmed = Set.of();
  private long unconfirmedUntilMs = Long.MIN_VALUE;
  private long allowance;
  private long used;

  Excuses(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Whether one more failure of this family is excused. */
  boolean take(String family) {
    long nowMs = scheduler.nowMs();
    if (confirmed.contains(family) && nowMs < confirmedUntilMs) {
      return true;
    }
    if (!unconfirmed.contains(family) || used >= allowance || nowMs >= unconfirmedUntilMs) {
      return false;
    }
    used++;
    unconfirmedUntilMs = nowMs + LASTS_MS;
    return true;
  }

  /** Other machines do no better with such jobs. */
  void onConfirmed(List<Failure> failures) {
    if (scheduler.nowMs() >= confirmedUntilMs || confirmed.size() > REMEMBERED) {
      confirmed.clear();
    }
    confirmed.addAll(families(failures));
    confirmedUntilMs = scheduler.nowMs() + LASTS_MS;
  }

  /** Not all such jobs fail at once, so this machine's word alone is never enough against them. */
  void onGettingOn(String family) {
    gettingOn.addLast(family);
    if (gettingOn.size() > REMEMBERED) {
      gettingOn.removeFirst();
    }
  }

  /** No other machine has had room to try these jobs. Returns whether any is now excused. */
  boolean onNoSecondOpinion(List<Failure> failures) {
    Set<String> families = new HashSet<>(families(failures));
    families.removeAll(gettingOn);
    if (families.isEmpty()) {
      return false;
    }
    boolean again = used >= allowance && families.stream().anyMatch(unconfirmed::contains);
    allowance = again ? 2 * allowance : FIRST_ALLOWANCE;
    used = 0;
    unconfirmed = families;
    unconfirmedUntilMs = scheduler.nowMs() + LASTS_MS;
    return true;
  }

  private static Set<String> families(List<Failure> failures) {
    return failures.stream().map(it -> it.background().family()).collect(Collectors.toSet());
  }
}
