package squall.server.jobs.input;

import static squall.server.call.Refusal.Kind.FORBIDDEN;
import static squall.server.jobs.input.Checks.quote;

import squall.api.Right;
import squall.api.Role;
import squall.api.Token;

/** The limits that a token may carry beyond its role. */
public final class Rights {
  private Rights() {}

  public static void checkQueue(Token token, String queue) {
    if (!queue.startsWith(token.getQueuePrefix())) {
      throw FORBIDDEN.because(
          "The token %s may use only queues that start with %s, and this is in %s."
              .formatted(quote(token.getName()), quote(token.getQueuePrefix()), quote(queue)));
    }
  }

  public static void checkExec(Token token) {
    if (token.getRole() != Role.ROLE_ADMIN && !token.getMayList().contains(Right.RIGHT_EXEC)) {
      throw FORBIDDEN.because(
          ("The token %s lacks the right 'exec'. An admin has it, and can give it with `squall"
                  + " token create NAME --may exec`.")
              .formatted(quote(token.getName())));
    }
  }

  public static void checkPriority(Token token, int priority) {
    if (token.hasMaxPriority() && priority > token.getMaxPriority()) {
      throw FORBIDDEN.because(
          "The token %s may give a priority of at most %d, not %d."
              .formatted(quote(token.getName()), token.getMaxPriority(), priority));
    }
  }
}
