package squall.server.dispatch;

import java.util.HashMap;
import java.util.Map;
import squall.server.board.Board;
import squall.server.board.Line;

/**
 * Has one of this server's machines keep room for each line that {@link Board#standingBy stands
 * by}.
 */
final class StandBys {
  private final Board board;
  private final Map<Line, Pull> keepers = new HashMap<>();

  StandBys(Board board) {
    this.board = board;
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
      Pull keeper =
          keepers.computeIfPresent(line, (_, it) -> line.equals(it.keptFor()) ? it : null);
      if (suits(pull, line)
          && (keeper == null || (pull.roomFor(line) > 0 && keeper.roomFor(line) == 0))) {
        if (keeper != null) {
          forget(keeper);
        }
        keepers.put(line, pull);
        pull.keepFor(line, 1);
        return;
      }
    }
  }

  void forget(Pull pull) {
    if (pull.keptFor() != null && keepers.remove(pull.keptFor(), pull)) {
      pull.keepFor(null, 0);
    }
  }

  private static boolean suits(Pull pull, Line line) {
    return !line.arePermitsFarOff() && pull.suits(line.key().getShape()) && pull.admits(line);
  }
}
