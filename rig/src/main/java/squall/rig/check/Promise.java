package squall.rig.check;

/** The five promises. */
enum Promise {
  SAVED(1),
  ONE_RESULT(2),
  LATEST_CHECKPOINT(3),
  FORWARD_ONLY(4),
  REQUEUE_AND_REFUSE(5);

  private final int number;

  Promise(int number) {
    this.number = number;
  }

  int number() {
    return number;
  }
}
