package squall.client.files;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import squall.api.SharedFolder;

/** An object in a shared folder, which is mounted if {@code root} exists. */
record FolderAddress(Path file, Path root) implements Address {
  @Override
  public InputStream get(long offset, long bytes) throws IOException {
    requireMounted();
    try {
      FileChannel channel = FileChannel.open(file);
      return new StoreInput(Channels.newInputStream(channel.position(offset)), bytes, true);
    } catch (NoSuchFileException e) {
      requireMounted();
      throw new Absent("is missing");
    } catch (IOException e) {
      throw StoreInput.unavailable(e);
    }
  }

  @Override
  public String put(Part part, Streams.Stream stream) throws IOException {
    requireMounted();
    Path folder = file.resolveSibling("");
    SharedFolder shared = new SharedFolder(root.resolveSibling(""));
    StoreInput.atStore(() -> shared.makeFolders(folder));
    try (FileChannel channel = StoreInput.atStore(() -> FileChannel.open(file, CREATE, WRITE));
        InputStream content = part.open()) {
      StoreInput.atStore(() -> shared.share(file));
      channel.position(part.offset);
      byte[] buffer = stream.buffer();
      for (int count; (count = content.read(buffer)) > 0; stream.onMoved(count)) {
        ByteBuffer chunk = ByteBuffer.wrap(buffer, 0, count);
        while (chunk.hasRemaining()) {
          StoreInput.atStore(() -> channel.write(chunk));
        }
      }
      StoreInput.atStore(() -> sync(channel, folder));
    }
    requireMounted();
    return "";
  }

  @Override
  public boolean isReachable(boolean toWrite) {
    return Mounts.answers(root)
        && Files.isReadable(root)
        && (!toWrite || Files.isWritable(root.resolveSibling("")));
  }

  private boolean sync(FileChannel channel, Path folder) throws IOException {
    channel.force(true);
    for (Path above = folder; ; above = above.resolveSibling("")) {
      try (FileChannel names = FileChannel.open(above)) {
        names.force(true);
      }
      if (root.startsWith(above)) {
        return true;
      }
    }
  }

  private void requireMounted() throws StoreUnavailableException {
    Mounts.requireNotHung(root);
    if (!Files.exists(root)) {
      throw new StoreUnavailableException(
          "this machine lacks " + root + ". All machines must share the store's folder");
    }
  }
}
