package squall.replication.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import squall.platform.Disk;
import squall.replication.log.Checksums;
import squall.replication.log.DamageException;
import squall.replication.wire.Identity;

/** The file that says whose disk this is, and caches the directory. It is replaced whole. */
public final class IdentityFile {
  static final String NAME = "identity";
  private static final String UNFINISHED = "next-identity";
  private static final int FORMAT = 1;

  private IdentityFile() {}

  /** Empty if it is missing. Throws {@link DamageException} if it fails its checksum. */
  static Optional<Identity> read(Disk disk) throws IOException {
    if (!disk.list().contains(NAME)) {
      return Optional.empty();
    }
    ByteBuffer bytes;
    try (Disk.File file = disk.open(NAME)) {
      bytes = ByteBuffer.allocate(Math.toIntExact(file.size()));
      file.read(0, bytes);
    }
    if (bytes.flip().remaining() < 2 * Integer.BYTES || !Checksums.intact(bytes)) {
      throw new DamageException("the file '" + NAME + "' fails its checksum");
    }
    int format = bytes.getInt();
    if (format != FORMAT) {
      throw new IOException(
          "The data folder has format %d, but this version of Squall reads format %d."
              .formatted(format, FORMAT));
    }
    return Optional.of(Identity.parseFrom(bytes.limit(bytes.limit() - Integer.BYTES)));
  }

  public static void write(Disk disk, Identity identity) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(2 * Integer.BYTES + identity.getSerializedSize());
    try (Disk.File file = disk.open(UNFINISHED)) {
      file.truncate(0);
      file.write(0, Checksums.seal(bytes.putInt(FORMAT).put(identity.toByteArray())));
      file.sync();
    }
    disk.rename(UNFINISHED, NAME);
    disk.syncNames();
  }
}
