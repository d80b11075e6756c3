package squall.server.jobs.input;

import static java.util.stream.Collectors.joining;
import static squall.api.Roles.allLimits;
import static squall.server.call.Refusal.Kind.FORBIDDEN;
import static squall.server.jobs.input.Checks.quote;

import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import squall.api.Owners;
import squall.api.Right;
import squall.api.Role;
import squall.api.Roles;
import squall.api.Token;
import squall.api.Verb;

/**
 * All that a token may and may not do within its role, which {@code Access} has checked. Nothing
 * else reads a token's limits. Every protocol reaches the services that ask here.
 *
 * <p>A login with several grants has several sets of limits. It may do what any one of them allows,
 * so a right from one never applies in the queues of another.
 */
public final class Rights {
  private Rights() {}

  /**
   * Something done to jobs that exist.
   *
   * @param right the one that it takes, which then holds for anybody's jobs
   * @param priority the one that it gives, if any
   */
  public record Deed(@Nullable Right right, @Nullable Integer priority) {
    public static final Deed EXEC = new Deed(Right.RIGHT_EXEC, null);

    /** A rerun counts in the verdict on its original. */
    public static Deed rerun(int priority) {
      return new Deed(null, priority);
    }

    public static Deed of(Verb verb, int priority) {
      return switch (verb) {
        case VERB_WAIVE, VERB_WAIVE_LOSS -> new Deed(Right.RIGHT_WAIVE, null);
        case VERB_DELETE -> new Deed(Right.RIGHT_DELETE, null);
        case VERB_PRIORITIZE -> new Deed(null, priority);
        case VERB_CANCEL,
            VERB_HOLD,
            VERB_RELEASE,
            VERB_REQUEUE,
            VERB_FAIL,
            VERB_UPDATE,
            VERB_UNSPECIFIED,
            UNRECOGNIZED ->
            new Deed(null, null);
      };
    }
  }

  public static void checkSubmit(Token token, String queue, int priority) {
    require(token, queue, limits -> againstPriority(limits, priority));
  }

  /** For a job or a sweep, which {@code submitter} made. */
  public static void check(Token token, Deed deed, String queue, String submitter) {
    boolean isOwn = Owners.of(submitter).equals(Owners.of(token.getName()));
    require(
        token,
        queue,
        limits ->
            isOwn || reachesOthers(limits, deed)
                ? against(limits, deed)
                : "may act only on what it submitted, and %s submitted this. Ask them, or an admin"
                    .formatted(quote(submitter)));
  }

  /** For a whole queue. Gives the owner to whose jobs the deed is held there, or else "". */
  public static String checkInQueue(Token token, Deed deed, String queue) {
    check(token, deed, queue, token.getName());
    return ownerInQueue(token, deed, queue);
  }

  /** The same, but it refuses nothing. */
  public static String ownerInQueue(Token token, Deed deed, String queue) {
    Predicate<Token> allows = limits -> covers(limits, queue) && against(limits, deed) == null;
    boolean isHeld =
        any(token, allows) && !any(token, allows.and(limits -> reachesOthers(limits, deed)));
    return isHeld ? Owners.of(token.getName()) : "";
  }

  /**
   * Empty if it shares its idempotency keys with all such tokens. Otherwise a teammate who used a
   * key first would own the sweep, or get the answer to an action, that the key stands for.
   */
  public static String ownerOfKeys(Token token) {
    return token.getOwnOnly() || token.getGrantsCount() > 0 ? Owners.of(token.getName()) : "";
  }

  /** For what affects everybody's jobs, such as to "change a pool". */
  public static void checkSteering(Token token, String what) {
    if (!any(
        token, it -> it.getQueuePrefix().isEmpty() && !it.hasMaxPriority() && !it.getOwnOnly())) {
      throw FORBIDDEN.because("A limited token cannot " + what + ".");
    }
  }

  /** Whether it may use that queue. With "", whether it may use them all. */
  public static boolean reaches(Token token, String queue) {
    return any(token, limits -> covers(limits, queue));
  }

  /** Those of the queues that it may use. */
  public static List<String> prefixes(Token token) {
    return allLimits(token).map(Token::getQueuePrefix).distinct().toList();
  }

  private static boolean covers(Token limits, String queue) {
    return queue.startsWith(limits.getQueuePrefix());
  }

  private static boolean any(Token token, Predicate<Token> test) {
    return test.test(token) || (token.getGrantsCount() > 1 && allLimits(token).anyMatch(test));
  }

  private static void require(
      Token token, String queue, Function<Token, @Nullable String> objection) {
    if (any(token, limits -> covers(limits, queue) && objection.apply(limits) == null)) {
      return;
    }
    String why =
        allLimits(token)
            .filter(limits -> covers(limits, queue))
            .findFirst()
            .map(objection)
            .orElseGet(
                () ->
                    "may use only queues that start with %s, and this is in %s"
                        .formatted(
                            prefixes(token).stream().map(Checks::quote).collect(joining(" or ")),
                            quote(queue)));
    throw FORBIDDEN.because("The token %s %s.".formatted(quote(token.getName()), why));
  }

  private static boolean reachesOthers(Token limits, Deed deed) {
    return !limits.getOwnOnly() || deed.right() != null;
  }

  private static @Nullable String against(Token limits, Deed deed) {
    if (deed.right() != null && !has(limits, deed.right())) {
      return "lacks the right '%s'. An admin has it, and can give it with --may %<s"
          .formatted(Roles.word(deed.right()));
    }
    return deed.priority() == null ? null : againstPriority(limits, deed.priority());
  }

  private static boolean has(Token limits, Right right) {
    return limits.getRole() == Role.ROLE_ADMIN
        || limits.getMayList().contains(right)
        || (right != Right.RIGHT_EXEC && !limits.getOwnOnly());
  }

  private static @Nullable String againstPriority(Token limits, int priority) {
    return limits.hasMaxPriority() && priority > limits.getMaxPriority()
        ? "may give a priority of at most %d, not %d".formatted(limits.getMaxPriority(), priority)
        : null;
  }
}
