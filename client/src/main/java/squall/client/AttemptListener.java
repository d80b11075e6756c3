package squall.client;

/** Sees every attempt that fails, including those that the client goes on to repeat. */
@FunctionalInterface
public interface AttemptListener {
  /**
   * Runs on a network thread, and must not block.
   *
   * @param request the message that was sent, such as a SubmitRequest
   */
  void onFailure(ServerUrl server, Object request, SquallException failure);
}
