package squall.cli.act;

import com.google.common.collect.Iterators;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import squall.api.Files;
import squall.api.Ids;
import squall.api.JobsGrpc;
import squall.api.RerunRequest;
import squall.api.Selector;
import squall.api.SubmitSweepReply;
import squall.api.Sweep;
import squall.cli.CliException;
import squall.cli.ClientCommand;
import squall.cli.Terminal;
import squall.cli.output.Text;
import squall.cli.select.Filter;
import squall.cli.select.Pairs;
import squall.cli.select.Selectors;
import squall.cli.submit.InputOptions;
import squall.cli.submit.InputOptions.Row;
import squall.cli.submit.ShippedFiles;
import squall.cli.submit.Submission;
import squall.client.SquallClient;

@Command(
    description = {
      "Make a new sweep of a sweep's failed jobs, and print its ID.",
      "The jobs keep their indexes, and the old results stay. --state picks other jobs than the"
          + " failed ones. Each has its original's settings, with the updates that selected it."
    },
    footer = {
      "  squall rerun $sweep --wait",
      "  squall rerun $sweep --timeout 2h --memory 8G",
      "  squall rerun $sweep --where firmware=4.2 --state succeeded,failed --set firmware=4.3"
    })
final class RerunCommand extends ClientCommand {
  @Parameters(paramLabel = "SWEEP", description = "A sweep, or part of one, such as SWEEP:17.")
  private String id = "";

  @Option(
      names = "--set",
      paramLabel = "COLUMN=V",
      description =
          "Change a parameter in every job. That makes other tests, which clear no failure of the"
              + " original.")
  private List<String> set = new ArrayList<>();

  @Option(
      names = "--setup",
      paramLabel = "SCRIPT",
      description = "With --set: replaces the original's, as --file replaces all of its files.")
  private @Nullable String setup;

  @Mixin private ShippedFiles files = new ShippedFiles();
  @Mixin private InputOptions inputs = new InputOptions();

  @Option(
      names = "--reuse",
      description =
          "All that is kept of the original serves, though --set gives a new value or an input's"
              + " job was rerun since.")
  private boolean reuse;

  @Option(names = "--priority", paramLabel = "N", description = "Default: the original's.")
  private @Nullable Integer priority;

  @Mixin private ChangeOptions changes = new ChangeOptions();

  @Option(
      names = "--may-skip",
      paramLabel = "GLOB",
      description =
          "Cases that may be skipped though the original crashed or timed out. It adds to the"
              + " original's.")
  private List<String> maySkip = new ArrayList<>();

  @Mixin private Submission submission = new Submission();
  @Mixin private Filter filter = new Filter();

  RerunCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected int run(SquallClient client) throws IOException, InterruptedException {
    Selector selector = filter.apply(id.replaceFirst(":([0-9]+)$", ":$1-$1"));
    if (!Ids.isSweep(selector.getId())) {
      throw CliException.usage("'%s' is not a sweep or part of one. Submit its command again.", id);
    }
    var request = RerunRequest.newBuilder().setSelector(selector);
    request.putAllSet(Pairs.parse("--set", set));
    request.setReuse(reuse).addAllMaySkip(maySkip);
    if (setup != null) {
      request.setSetupScript(setup);
    }
    Files shipped = files.read();
    if (!shipped.equals(Files.getDefaultInstance())) {
      request.setFiles(shipped);
    }
    if (priority != null) {
      request.setPriority(priority);
    }
    changes.addTo(request);
    Sweep original = client.sweep(selector.getId());
    List<String> earlier = original.getRerunsList();
    if (inputs.areGiven()) {
      Iterable<Row> rows = () -> rows(client, request.build());
      inputs.read(original.getColumnsList(), rows);
      submission
          .rerunChecks(client, selector.getId(), terminal)
          .run(() -> inputs.check(original.getJob(), "", _ -> false));
      request.addAllInputs(inputs.upload(client, terminal, original.getJob().getInputsList()));
    }
    String rerun =
        submission.send(terminal, client, key -> rerun(client, request.setKey(key).build()));
    inputs.close();
    if (!earlier.isEmpty() && !earlier.contains(rerun)) {
      terminal.note(
          ("%s was rerun before, as %s. Where %s repeats a job with the same parameters, it"
               + " overrides that result under --with-reruns. To retry only what failed again, use"
               + " 'squall rerun %2$s'.")
              .formatted(selector.getId(), earlier.getLast(), rerun));
    }
    long untested = (long) original.getQueued() + original.getRunning() + original.getCancelled();
    if (untested > 0 && Selectors.states(selector).isEmpty()) {
      terminal.warn(
          "only failed jobs are rerun, and %s has %s with no result. Gate with 'squall wait %1$s --with-reruns'."
              .formatted(selector.getId(), Text.count(untested, "job")));
    }
    if (original.getWaived() > 0 && !Selectors.isByState(selector)) {
      terminal.warn(
          "waived jobs are rerun too, and no waiver covers a new failure. --where 'state!=waived'"
              + " leaves them out.");
    }
    return submission.finish(terminal, client, rerun);
  }

  /** The jobs that the rerun will have. */
  private static Iterator<Row> rows(SquallClient client, RerunRequest request) {
    Selector.Builder chosen = request.getSelector().toBuilder();
    if (Selectors.states(request.getSelector()).isEmpty()) {
      chosen.putWhere("state", "failed,in_doubt");
    }
    return Iterators.transform(
        client.list(chosen.build()).iterator(),
        job -> {
          Map<String, String> params = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
          params.putAll(job.getParamsMap());
          params.putAll(request.getSetMap());
          return new Row(job.getIndex(), new HashMap<>(params));
        });
  }

  private String rerun(SquallClient client, RerunRequest request) {
    SubmitSweepReply reply = client.call(JobsGrpc.getRerunMethod(), request);
    if (terminal.interactive()) {
      terminal.note("Rerunning " + Text.count(reply.getTotal(), "job") + ".");
    }
    return reply.getId();
  }
}
