package squall.client.files;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Path;

/**
 * Where an object, or a part of one, can be read or written for a while. Trouble at that end is a
 * {@link StoreUnavailableException}, and never shows the address, which is a credential.
 */
interface Address {
  /** The object has gone, or has fewer bytes than were asked for. */
  final class Absent extends IOException {
    Absent(String how) {
      super(how);
    }
  }

  /**
   * Makes one from what a server gave.
   *
   * @param folder as in DownloadReply
   */
  static Address of(String url, String folder) {
    URI uri = URI.create(url);
    return "file".equals(uri.getScheme())
        ? new FolderAddress(Path.of(uri), Path.of(folder))
        : new HttpAddress(uri);
  }

  /** Whether this machine gets as far as the store at all. It may block. */
  boolean isReachable(boolean toWrite);

  /** Opens a stretch, which is not empty. Reading it throws {@link Absent} if it ends early. */
  InputStream get(long offset, long bytes) throws IOException;

  /** Stores a part, and returns its ETag. */
  String put(Part part, Streams.Stream stream) throws IOException;
}
