package squall.simulation.cluster;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import squall.replication.backup.BackupReader;
import squall.replication.wire.BackupPart;

/** A whole backup, with each partition's last entry in it. */
public record Backup(ByteString file, long takenMs, List<Long> cut) {
  public static Backup of(ByteString file) {
    try {
      BackupReader reader = reader(file);
      SortedMap<Integer, Long> indexes = new TreeMap<>();
      for (BackupPart part = reader.next(); part != null; part = reader.next()) {
        indexes.put(part.getPartition(), part.getIndex());
      }
      return new Backup(file, reader.header().getTakenMs(), List.copyOf(indexes.values()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static BackupReader reader(ByteString file) throws IOException {
    return new BackupReader(file.newInput(), "The backup");
  }
}
