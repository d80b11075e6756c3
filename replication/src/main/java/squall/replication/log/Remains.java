package squall.replication.log;

import java.util.ArrayList;
import java.util.List;
import squall.replication.log.Segment.Place;
import squall.replication.wire.EntryKind;
import squall.replication.wire.Saved;

/** What a start finds of one group: its saved state, and its records of the shared log. */
public final class Remains {
  private final int group;
  private final Saved saved;
  final List<StoredEntry> entries = new ArrayList<>();
  int term;
  long commit;

  public Remains(int group, Saved saved) {
    this.group = group;
    this.saved = saved;
    this.term = saved.getTerm();
    this.commit = saved.getIndex();
  }

  public int group() {
    return group;
  }

  public Saved saved() {
    return saved;
  }

  public boolean hasCommands() {
    return entries.stream().anyMatch(entry -> entry.kind() == EntryKind.ENTRY_KIND_COMMAND);
  }

  public void replay(LogRecord record, Place place) {
    if (record.type() == LogRecord.TERM) {
      term = Math.max(term, record.term());
    } else if (saved.getIndex() > 0 && record.lineage() == saved.getLineage()) {
      commit = Math.max(commit, record.commit());
      if (record.type() != LogRecord.COMMIT) {
        add(new StoredEntry(record, place));
      }
    }
  }

  /** An entry replaces those from its index on. Older segments may be gone, and leave a gap. */
  private void add(StoredEntry entry) {
    long keep = entries.isEmpty() ? 0 : entry.index() - entries.getFirst().index();
    entries.subList(keep < 0 || keep > entries.size() ? 0 : (int) keep, entries.size()).clear();
    entries.add(entry);
  }

  /** Checks that the log holds every entry that the saved state may refer to. */
  public void verify() throws DamageException {
    long first = entries.isEmpty() ? saved.getIndex() + 1 : entries.getFirst().index();
    long last = first + entries.size() - 1;
    boolean whole =
        first <= saved.getReleased() + 1
            && last >= commit
            && (first > saved.getIndex()
                || entries.get((int) (saved.getIndex() - first)).term() == saved.getTerm());
    if (!whole) {
      throw new DamageException(
          "group %d needs entries %d to %d, but its log holds %d to %d"
              .formatted(group, saved.getReleased() + 1, commit, first, last));
    }
  }
}
