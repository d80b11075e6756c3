package squall.server.jobs.input;

import static squall.server.call.Refusal.Kind.FORBIDDEN;
import static squall.server.jobs.input.Checks.quote;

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

  public static void checkPriority(Token token, int priority) {
    if (token.hasMaxPriority() && priority > token.getMaxPriority()) {
      throw FORBIDDEN.because(
          "The token %s may give a priority of at most %d, not %d."
              .formatted(quote(token.getName()), token.getMaxPriority(), priority));
    }
  }
}
