package squall.worker.process.inputs;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import squall.api.Files;
import squall.api.JobSpec;
import squall.api.SetupScripts;
import squall.worker.linux.SpawnRequest;
import squall.worker.process.Environments;
import squall.worker.process.RunnerContext;
import squall.worker.process.confinement.JobUser;
import squall.worker.process.images.Image;

/** A submission's setup script, which runs as its jobs do, among its shipped files. */
public record SetupScript(
    RunnerContext machine, JobSpec spec, boolean lenient, Files files, @Nullable Image image)
    implements SetupCache.Recipe {
  @Override
  public String name() {
    return "the setup script";
  }

  @Override
  public void layOut(Path folder, Path tmp) throws IOException {
    JobUser user = machine.settings().user();
    var spacing = GivenTimes.Spacing.of(image != null);
    var given =
        new GivenTimes(GivenTimes.of(files), spacing, machine.workspace().keepsWholeSeconds());
    var times = ShippedFileCache.layOut(files, folder, user, given::endingAt);
    ShippedFileCache.dateFolders(files, folder, times);
    user.giveAlone(folder);
    user.giveAlone(java.nio.file.Files.createDirectories(tmp));
  }

  @Override
  public SpawnRequest command(Path folder, Path tmp) throws IOException {
    Map<String, String> variables = Environments.shared(machine.settings(), spec, tmp, image);
    variables.put("SQUALL_SETUP_DIR", folder.toString());
    SpawnRequest command =
        new SpawnRequest(
            lenient ? SetupScripts.lenientCommand(spec) : SetupScripts.command(spec),
            variables,
            folder);
    return machine.confinement().apply(command, List.of(folder, tmp), image);
  }
}
