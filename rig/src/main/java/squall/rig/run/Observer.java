package squall.rig.run;

import squall.rig.score.Progress;
import squall.rig.score.Report;

/** Hears how a run goes. */
public interface Observer {
  /** The rig's own cluster serves. The address lets its holder look, and nothing more. */
  void dashboard(String address);

  /** Called once a second. */
  void progress(Progress progress);

  void fault(Report.Fault fault);

  /** Something worth a line. Any thread may call this. */
  void note(String text);
}
