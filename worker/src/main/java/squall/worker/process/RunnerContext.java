package squall.worker.process;

import squall.worker.files.InputListings;
import squall.worker.files.Transfers;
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
    SetupCache setups,
    Transfers transfers,
    InputListings listings,
    InputCache inputs) {

  /** Removes all that is cached and unused, if the disk is short. */
  void makeRoom() {
    if (health.isDiskInTrouble()) {
      dropUnused();
    }
  }

  void dropUnused() {
    setups.dropUnused(() -> {});
    supervisor.inBackground(inputs::dropUnused);
  }

  EventLoop loop() {
    return supervisor.loop;
  }
}
