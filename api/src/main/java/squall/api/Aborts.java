package squall.api;

/** What a job's output says of a user's order to fail it. */
public final class Aborts {
  private Aborts() {}

  public static String describe(Abort abort) {
    return "failed by " + abort.getBy() + ": " + abort.getReason();
  }
}
