package squall.server.board;

import java.util.Set;
import squall.core.model.SmallSet;

/**
 * The turns that one large sweep takes within its queue, or all the rest of the queue together. A
 * sweep gets no more of them for having many lines.
 */
final class Turns {
  /** When this server last served one of its lines, counted in grants; 0 for never. */
  long served;

  /** Its lines, by their group. */
  final Set<Siblings> members = new SmallSet<>();

  void take(long grant) {
    served = grant;
    for (Siblings family : members) {
      // Turns order a queue's lines in a group only if some there take other turns.
      if (family.contender.siblings.size() > 1) {
        family.markStale();
      }
    }
  }
}
