package squall.worker.process;

import squall.worker.files.InputListings;
import squall.worker.files.Transfers;
import squall.worker.linux.EventLoop;
import squall.worker.linux.FolderEvents;
import squall.worker.process.confinement.Confinement;
import squall.worker.process.folders.Workspace;
import squall.worker.process.health.MachineHealth;
import squall.worker.process.inputs.InputCache;
import squall.worker.process.inputs.SetupCache;
import squall.worker.process.inputs.ShippedFileCache;
import squall.worker.process.saves.StraySaves;
import squall.worker.process.tree.Supervisor;

/** What all the attempts on one worker share. */
public record RunnerContext(
    RunnerSettings settings,
    Workspace workspace,
    Confinement confinement,
    Supervisor supervisor,
    FolderEvents events,
    StraySaves straySaves,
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

  public void dropUnused() {
    setups.dropUnused(() -> {});
    supervisor.inBackground(inputs::dropUnused);
  }

  public EventLoop loop() {
    return supervisor.loop;
  }
}
