package squall.replication.replica;

import java.util.ArrayList;
import java.util.List;
import squall.replication.Answer;
import squall.replication.Machine;

/**
 * A leader's queries. Those that arrive together share one check, begun after they arrived, that a
 * majority still follows this term. The machine then holds every command ever answered, since a
 * leader answers only what it has applied. The check waits for no disk and no entries.
 */
final class Reads {
  private static final int MAX_WAITING = 100_000;

  private final Seat seat;
  private final Feeds feeds;
  private final Machine machine;
  private List<Request> waiting = new ArrayList<>();
  private List<Request> checking = List.of();
  private long round;

  Reads(Seat seat, Feeds feeds, Machine machine) {
    this.seat = seat;
    this.feeds = feeds;
    this.machine = machine;
  }

  void add(Request query) {
    if (waiting.size() < MAX_WAITING) {
      waiting.add(query);
    } else {
      query.answer(
          new Answer.Refused("Partition " + seat.group + " has too many queries waiting."));
    }
  }

  void advance() {
    runIfConfirmed();
    if (checking.isEmpty() && !waiting.isEmpty()) {
      checking = waiting;
      waiting = new ArrayList<>();
      round++;
      askForConfirmation();
      runIfConfirmed();
    }
  }

  void tick() {
    if (!checking.isEmpty()) {
      askForConfirmation();
    }
  }

  void close() {
    checking.forEach(query -> query.redirect().run());
    waiting.forEach(query -> query.redirect().run());
  }

  private void askForConfirmation() {
    feeds.voters().stream().filter(feed -> feed.round() < round).forEach(f -> f.confirm(round));
  }

  private void runIfConfirmed() {
    if (!checking.isEmpty() && feeds.majority(round, Feed::round) >= round) {
      List<Request> confirmed = checking;
      checking = List.of();
      for (Request query : confirmed) {
        if (query.deadlineMs() > seat.loop.nowMs()) {
          machine.query(query.body(), bytes -> query.answer(new Answer.Value(bytes)));
        }
      }
    }
  }
}
