package squall.client;

import java.util.List;
import squall.api.Frames;

/**
 * Carries {@link Frames#POSITION positions} from one process to the next, so that a short one also
 * finds out servers that have gone back in time.
 */
public interface PositionKeeper {
  /** For a process that remembers only its own. */
  PositionKeeper NONE =
      new PositionKeeper() {
        @Override
        public List<String> earlier() {
          return List.of();
        }

        @Override
        public void heard(String position) {}
      };

  /** Each new connection shows these. Servers pass over those of other clusters. */
  List<String> earlier();

  /** On a network thread, which it must not block. */
  void heard(String position);

  /** The client is being closed, and has heard all that came with its answers. It may block. */
  default void flush() {}
}
