package squall.rig.fill;

/** The cluster did not answer, or not with what was put into it. The run is void. */
public final class WrongAnswer extends RuntimeException {
  private static final long serialVersionUID = 1;

  WrongAnswer(String message) {
    super(message);
  }
}
