package squall.server.lease;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The open sessions, with what is asked of all of them each second. That lies in arrays, since a
 * visit to each session would wait for memory, and hold up the loop for milliseconds. The front's
 * loop owns it.
 */
final class Roll {
  private final List<Session> sessions = new ArrayList<>();
  private final LongArrayList dueMs = new LongArrayList();
  private final IntArrayList nameHashes = new IntArrayList();

  void add(Session session, long dueAtMs) {
    session.placeOnRoll = sessions.size();
    sessions.add(session);
    dueMs.add(dueAtMs);
    nameHashes.add(session.hello().getWorker().hashCode());
  }

  /** The last one takes its place. */
  void remove(Session session) {
    int place = session.placeOnRoll;
    int last = sessions.size() - 1;
    sessions.get(last).placeOnRoll = place;
    sessions.set(place, sessions.get(last));
    dueMs.set(place, dueMs.getLong(last));
    nameHashes.set(place, nameHashes.getInt(last));
    sessions.removeLast();
    dueMs.removeLong(last);
    nameHashes.removeInt(last);
  }

  void setDue(Session session, long atMs) {
    dueMs.set(session.placeOnRoll, atMs);
  }

  List<Session> dueBefore(long ms) {
    List<Session> due = new ArrayList<>();
    for (int place = 0; place < dueMs.size(); place++) {
      if (dueMs.getLong(place) < ms) {
        due.add(sessions.get(place));
      }
    }
    return due;
  }

  List<Session> named(Set<String> names) {
    IntSet hashes = IntOpenHashSet.toSet(names.stream().mapToInt(String::hashCode));
    List<Session> named = new ArrayList<>();
    for (int place = 0; place < nameHashes.size(); place++) {
      if (hashes.contains(nameHashes.getInt(place))
          && names.contains(sessions.get(place).hello().getWorker())) {
        named.add(sessions.get(place));
      }
    }
    return named;
  }

  /** A copy. Its elements' type is not checked, which would visit each. */
  List<Session> list() {
    return new ArrayList<>(sessions);
  }
}
