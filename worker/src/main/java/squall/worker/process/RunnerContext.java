package squall.worker.process;

import squall.worker.linux.EventLoop;
import squall.worker.linux.FolderEvents;

/** What all the attempts on one worker share. */
record RunnerContext(
    RunnerSettings settings,
    Workspace workspace,
    Confinement confinement,
    Supervisor supervisor,
    FolderEvents events,
    MachineHealth health,
    ShippedFileCache files,
    SetupCache setups) {

  EventLoop loop() {
    return supervisor.loop;
  }
}
