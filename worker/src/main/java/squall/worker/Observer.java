package squall.worker;

/** Whoever started a worker. Called on the worker's scheduler. */
public interface Observer {
  void onExit(Exit exit);

  /** A sentence for the operator's log. */
  default void onNote(String note) {}
}
