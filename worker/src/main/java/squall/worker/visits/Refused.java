package squall.worker.visits;

import squall.api.Answer;

/** Why a question about a job gets no answer. Its message is a sentence for the user. */
public final class Refused extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Answer.Refusal kind;

  public Refused(Answer.Refusal kind, String why) {
    super(why, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    this.kind = kind;
  }

  public static Refused notRunning() {
    return new Refused(
        Answer.Refusal.REFUSAL_TOO_LATE, "The job's command has yet to start, or has ended.");
  }

  Answer toAnswer() {
    return Answer.newBuilder().setRefusal(kind).setWhy(String.valueOf(getMessage())).build();
  }
}
