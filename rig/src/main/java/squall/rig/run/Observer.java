package squall.rig.run;

import squall.rig.part.Script;
import squall.rig.score.Progress;
import squall.rig.score.Report;

/** Hears how a run goes. */
public interface Observer {
  /** The cluster serves, and the scenario is about to begin. */
  void ready(Script script);

  /** Called once a second. */
  void progress(Progress progress);

  void fault(Report.Fault fault);

  /** Something worth a line. Any thread may call this. */
  void note(String text);
}
