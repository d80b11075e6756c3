package squall.client.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What has been done of an upload, as pairs that are appended to a file, so that a later process
 * can carry on. Without its file, or with a damaged one, an upload only takes longer.
 */
final class UploadRecord {
  private final Map<String, String> values = new HashMap<>();
  private @Nullable Path file;
  private @Nullable FileChannel channel;

  /** One that no later process gets. */
  UploadRecord() {}

  /** The one in this file, unless another upload is using it. */
  UploadRecord(Path file) {
    try {
      Files.createDirectories(file.resolveSibling(""));
      channel = FileChannel.open(file, CREATE, READ, WRITE);
      if (channel.tryLock() != null) {
        this.file = file;
        String text = new String(Channels.newInputStream(channel).readAllBytes(), UTF_8);
        String whole = text.substring(0, text.lastIndexOf('\n') + 1);
        whole
            .lines()
            .map(line -> line.split("\t", 2))
            .filter(pair -> pair.length == 2)
            .forEach(pair -> values.put(pair[0], pair[1]));
        channel.truncate(whole.getBytes(UTF_8).length);
        return;
      }
    } catch (IOException | OverlappingFileLockException e) {
      // It goes without.
    }
    close();
  }

  synchronized @Nullable String get(String key) {
    return values.get(key);
  }

  synchronized void put(String key, String value) {
    if (channel != null && !value.equals(values.put(key, value))) {
      try {
        channel.write(ByteBuffer.wrap((key + "\t" + value + "\n").getBytes(UTF_8)));
      } catch (IOException e) {
        remove();
      }
    }
  }

  /** Forgets an upload that has lapsed. */
  synchronized void clear() {
    values.clear();
    try {
      if (channel != null) {
        channel.truncate(0);
      }
    } catch (IOException e) {
      remove();
    }
  }

  /** Nobody is to carry on from it. */
  synchronized void remove() {
    if (file != null) {
      file.toFile().delete();
    }
    close();
  }

  synchronized void close() {
    try {
      if (channel != null) {
        channel.close();
      }
    } catch (IOException e) {
      // Nothing depends on it.
    }
    channel = null;
    file = null;
  }
}
