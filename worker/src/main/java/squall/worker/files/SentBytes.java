package squall.worker.files;

/** Tells whether one upload moves. A part that fails takes its bytes back, and sends them again. */
final class SentBytes {
  /** An upload that has sent its bytes so many times over is getting nowhere. */
  private static final int MOST_SENDINGS = 3;

  private long done;
  private long most;
  private long sent;

  /** Returns whether it has moved since the last call. */
  boolean note(long doneBytes, long totalBytes) {
    sent += Math.max(0, doneBytes - done);
    boolean moved = doneBytes > most || (doneBytes > done && sent <= MOST_SENDINGS * totalBytes);
    done = doneBytes;
    most = Math.max(most, doneBytes);
    return moved;
  }
}
