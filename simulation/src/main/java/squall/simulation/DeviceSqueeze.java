package squall.simulation;

import java.util.List;
import squall.api.JobSpec;
import squall.simulation.client.Script;
import squall.simulation.client.ScriptRunner;
import squall.simulation.client.SimWorker;
import squall.simulation.client.Submission;
import squall.simulation.client.Submission.Receipt;

/** A machine keeps its free devices for an urgent job, and so declines one that would fit. */
final class DeviceSqueeze {
  private static final int SLOTS = 120;

  /** More than any other machine has. */
  private static final int HALF_ITS_DEVICES = SLOTS / 4;

  private DeviceSqueeze() {}

  static void play(Simulation simulation) {
    SimWorker machine = new SimWorker(simulation.stage(), simulation.servers(), SLOTS);
    submit(simulation, HALF_ITS_DEVICES, 0, 4_000);
    simulation.await("the first job with many devices", () -> !machine.started().isEmpty());
    submit(simulation, 2 * HALF_ITS_DEVICES, 1, 100);
    simulation.runFor(500);
    String last = submit(simulation, HALF_ITS_DEVICES, 0, 100);
    simulation.await("the declined job", () -> simulation.truth().job(last).hasResult());
  }

  private static String submit(Simulation simulation, int devices, int priority, int runMs) {
    int number = simulation.submitter().nextNumber();
    JobSpec.Builder job = Script.lasting(runMs).job(number, "0").setQueue("devices");
    job.setPriority(priority).putUse(ScriptRunner.RESOURCE, devices);
    var submission = Submission.plain(number, List.of(job.build()));
    return simulation
        .<Receipt>awaitAnswer(done -> simulation.submitter().submit(submission, done))
        .ids()
        .getFirst();
  }
}
