package squall.server.store.buckets;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import squall.platform.Bucket;

class FolderBucketTest extends BucketContract {
  private final Path dir;
  private final Bucket bucket;

  FolderBucketTest(@TempDir Path dir) throws IOException {
    this.dir = dir;
    bucket = Buckets.open(Buckets.parse("file://" + dir + "/shared files/", "", ""));
    bucket.create();
  }

  @Override
  Bucket bucket() {
    return bucket;
  }

  @Override
  String put(String address, long offset, byte[] data) throws IOException {
    Path file = Path.of(URI.create(address));
    Files.createDirectories(file.getParent());
    try (FileChannel out = FileChannel.open(file, CREATE, WRITE)) {
      assertThat(out.write(ByteBuffer.wrap(data), offset)).isEqualTo(data.length);
    }
    return "";
  }

  @Override
  byte[] get(String address) throws IOException {
    return Files.readAllBytes(Path.of(URI.create(address)));
  }

  @Test
  void noLinkLeadsOutOfTheFolder() throws IOException {
    Path outside = Files.createDirectories(dir.resolve("outside"));
    Files.writeString(outside.resolve("key"), "secret");
    Path own = Files.createDirectories(dir.resolve("shared files/own"));
    Files.createSymbolicLink(own.resolve("file"), outside.resolve("key"));
    Files.createSymbolicLink(own.resolve("folder"), outside);

    assertThatThrownBy(() -> bucket.read("own/file", 0, 6)).isInstanceOf(NoSuchFileException.class);
    assertThatThrownBy(() -> bucket.read("own/folder/key", 0, 6))
        .isInstanceOf(NoSuchFileException.class);
    assertThat(all(bucket.list("own/"))).isEmpty();
    assertThat(all(bucket.list("own/folder/"))).isEmpty();
  }
}
