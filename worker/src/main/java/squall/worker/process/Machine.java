package squall.worker.process;

import squall.worker.linux.EventLoop;
import squall.worker.linux.FolderEvents;

/** What all the attempts on one worker share. */
record Machine(
    RunnerSettings settings,
    Workspace workspace,
    Confinement confinement,
    Supervisor supervisor,
    FolderEvents events,
    Health health,
    ShippedFiles files,
    SetupCache setups) {

  EventLoop loop() {
    return supervisor.loop;
  }
}
