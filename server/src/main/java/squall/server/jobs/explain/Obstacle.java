package squall.server.jobs.explain;

/**
 * One thing that keeps queued jobs from starting.
 *
 * @param reason and {@code text} are as in {@link squall.api.ExplainReply}
 * @param blocks it does not pass as running jobs make room, so no forecast can allow for it
 */
public record Obstacle(String reason, String text, boolean blocks) {
  static Obstacle block(String reason, String text) {
    return new Obstacle(reason, text, true);
  }

  static Obstacle limit(String reason, String text) {
    return new Obstacle(reason, text, false);
  }
}
