package squall.worker.process.saves;

import com.google.protobuf.ByteString;
import squall.worker.files.HeldFile;

/** What a job has saved. */
public sealed interface SaveData {
  long bytes();

  /** Small enough for the servers' log. */
  record Small(ByteString data) implements SaveData {
    @Override
    public long bytes() {
      return data.size();
    }
  }

  /** For the store. Whoever is given it must see to it that it is closed. */
  record Large(HeldFile held) implements SaveData {
    @Override
    public long bytes() {
      return held.file().bytes();
    }
  }
}
