package squall.client.files;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** The stretch of an object that one request stores. For one step at a time. */
final class Part {
  final long offset;
  final long bytes;
  private final Content object;
  private @Nullable ByteString md5;

  Part(Content object, long offset, long bytes) {
    this.object = object;
    this.offset = offset;
    this.bytes = bytes;
  }

  InputStream open() {
    return object.open(offset, bytes);
  }

  /**
   * The one checksum by which every S3 service refuses bytes that were damaged on their way. The
   * first call reads the part.
   */
  @SuppressWarnings("deprecation")
  ByteString md5(Streams.Stream stream) throws IOException {
    if (md5 == null) {
      Hasher hasher = Hashing.md5().newHasher();
      try (InputStream content = open()) {
        for (int count; (count = content.read(stream.buffer())) > 0; stream.onMoved(0)) {
          hasher.putBytes(stream.buffer(), 0, count);
        }
      }
      md5 = ByteString.copyFrom(hasher.hash().asBytes());
    }
    return md5;
  }
}
