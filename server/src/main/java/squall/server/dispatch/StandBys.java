package squall.server.dispatch;

import java.util.List;
import java.util.function.Consumer;
import squall.platform.Loop;
import squall.server.board.Board;
import squall.server.board.Line;

/**
 * Has one of this server's machines keep room for each line that {@link Board#standingBy stands
 * by}.
 */
final class StandBys {
  private final Board board;
  private final Reservations<Line> keepers;

  StandBys(Board board, Loop loop, Consumer<Pull> serveAgain) {
    this.board = board;
    Consumer<Pull> forget = this::forget;
    keepers = new Reservations<>(loop, forget.andThen(serveAgain));
  }

  /** A machine that has the room takes over from one that has yet to get it. */
  void review(Pull pull) {
    Line kept = pull.keptFor();
    if (kept != null && !(board.standingBy().contains(kept) && suits(pull, kept))) {
      forget(pull);
    }
    if (pull.keptFor() != null || pull.oneOff) {
      return;
    }
    for (Line line : board.standingBy()) {
      if (suits(pull, line) && makeWayFor(pull, line) && keepers.add(line, pull, line, 1)) {
        pull.keepFor(line, 1);
        return;
      }
    }
  }

  /** Lets the line's keepers go if this pull does better. Returns false if one has the room. */
  private boolean makeWayFor(Pull pull, Line line) {
    keepers.pulls(line).stream().filter(it -> !line.equals(it.keptFor())).forEach(keepers::remove);
    List<Pull> others = keepers.pulls(line);
    if (others.stream().anyMatch(keeper -> keeper.roomFor(line) > 0)) {
      return false;
    }
    if (pull.roomFor(line) > 0) {
      others.forEach(this::forget);
    }
    return true;
  }

  void forget(Pull pull) {
    if (keepers.remove(pull)) {
      pull.keepFor(null, 0);
    }
  }

  private static boolean suits(Pull pull, Line line) {
    return !line.arePermitsFarOff() && pull.suits(line.key().getShape()) && pull.admits(line);
  }
}
