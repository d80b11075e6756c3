package squall.replication.replica;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The start IDs under which servers have followed one leader in its term. */
final class Starts {
  private final Seat seat;
  private final Map<String, Long> heard = new HashMap<>();
  private List<String> voters = List.of();
  private @Nullable Consumer<Map<String, Long>> listener;

  Starts(Seat seat) {
    this.seat = seat;
    heard.put(seat.site.self, seat.start());
  }

  /** See {@link squall.replication.Machine.Leadership#watchStarts}. */
  void watch(Consumer<Map<String, Long>> listener) {
    this.listener = listener;
    tell();
  }

  void heard(String server, long start) {
    if (heard.getOrDefault(server, 0L) != start) {
      heard.put(server, start);
      tell();
    }
  }

  void followMembership() {
    if (!voters.equals(seat.log.membership().getVotersList())) {
      tell();
    }
  }

  private void tell() {
    voters = seat.log.membership().getVotersList();
    if (listener != null) {
      Map<String, Long> starts = new TreeMap<>();
      voters.forEach(voter -> starts.put(voter, heard.getOrDefault(voter, 0L)));
      listener.accept(starts);
    }
  }
}
