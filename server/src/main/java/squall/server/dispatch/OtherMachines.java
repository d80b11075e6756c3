package squall.server.dispatch;

import squall.server.board.Line;

/** What a machine that is second best for some jobs needs to know of the rest of the fleet. */
public interface OtherMachines {
  OtherMachines NONE =
      new OtherMachines() {
        @Override
        public boolean couldRun(Line line) {
          return false;
        }

        @Override
        public boolean wouldBeSooner(Line line, int factor) {
          return false;
        }
      };

  /** Whether any could, but for the one that its jobs avoid. True while that is not known. */
  boolean couldRun(Line line);

  /** Whether a job of the line would end sooner by waiting, than on a machine this much slower. */
  boolean wouldBeSooner(Line line, int factor);
}
