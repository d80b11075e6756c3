package squall.rig.traffic;

/** How a call ended. */
enum Outcome {
  ANSWERED,
  NOT_FOUND,
  REFUSED,
  REFUSED_WITHOUT_HINT,
  /** Any other error, or the loss of its connection. It may have been carried out. */
  FAILED;

  boolean isAnswer() {
    return this == ANSWERED || this == NOT_FOUND;
  }

  boolean isRefusal() {
    return this == REFUSED || this == REFUSED_WITHOUT_HINT;
  }
}
