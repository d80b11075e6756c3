package squall.client.files;

import java.io.IOException;
import java.io.InputStream;

/** A stretch of an object as it arrives. Its errors are the store's, and not this machine's. */
final class StoreInput extends InputStream {
  /** Something that only the store can make fail. */
  interface Action<T> {
    T run() throws IOException;
  }

  private final InputStream source;
  private final boolean endsWithObject;
  private long left;

  /** Unless the source {@code endsWithObject}, an early end is a broken connection. */
  StoreInput(InputStream source, long bytes, boolean endsWithObject) {
    this.source = source;
    this.left = bytes;
    this.endsWithObject = endsWithObject;
  }

  static <T> T atStore(Action<T> action) throws StoreUnavailableException {
    try {
      return action.run();
    } catch (IOException e) {
      throw unavailable(e);
    }
  }

  static StoreUnavailableException unavailable(IOException e) {
    String why = e.getClass().getSimpleName() + ": " + e.getMessage();
    return new StoreUnavailableException(why.replaceAll("\\?\\S*", ""));
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
  }

  @Override
  public int read(byte[] into, int offset, int most) throws IOException {
    if (left == 0) {
      return -1;
    }
    int wanted = (int) Math.min(most, left);
    int count = atStore(() -> source.readNBytes(into, offset, wanted));
    if (count < wanted) {
      throw endsWithObject
          ? new Address.Absent("is cut short")
          : new StoreUnavailableException("the connection ended early");
    }
    left -= count;
    return count;
  }

  @Override
  public void close() {
    try {
      source.close();
    } catch (IOException e) {
      // What was read stands.
    }
  }
}
