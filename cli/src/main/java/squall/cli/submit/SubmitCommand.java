package squall.cli.submit;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.IModelTransformer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import squall.api.Files;
import squall.api.FleetsGrpc;
import squall.api.JobSpec;
import squall.api.Placeholders;
import squall.api.scripts.JobScripts;
import squall.cli.CliException;
import squall.cli.ConnectionOptions;
import squall.cli.ExitCode;
import squall.cli.Terminal;
import squall.cli.slurm.FirstWrapper;
import squall.cli.slurm.SbatchOption;
import squall.cli.slurm.SlurmScript;
import squall.cli.submit.InputOptions.Row;
import squall.client.SquallClient;

@Command(
    description = {
      "Submit a job or a sweep, and print its ID.",
      "The command runs without a shell, in a fresh folder. In a sweep, {index} and {column} are"
          + " replaced inside its arguments and the values of --env, and give --slots, --memory,"
          + " --priority or --timeout. Other options refuse them."
    },
    customSynopsis = "squall submit [OPTIONS] -- COMMAND...",
    modelTransformer = SubmitCommand.CommandComesLast.class,
    footer = {
      "  squall submit --wait -- echo hello",
      "  squall submit --array 1-1000 --file run.sh -- ./run.sh {index}",
      "  squall submit --each tests.csv --key release-42 --deadline 8h -- sim {test} {seed}",
      "  squall submit --product fw=4.1,4.2 --product seed=1..500 --dry-run -- sim {fw} {seed}"
    })
final class SubmitCommand implements Callable<Integer> {
  /** A warning is not worth a slow command. */
  private static final long FIT_PATIENCE_MS = 500;

  /** Without this, the options of a command that was typed with no "--" would be taken for ours. */
  static final class CommandComesLast implements IModelTransformer {
    @Override
    public CommandSpec transform(CommandSpec spec) {
      spec.parser().stopAtPositional(true);
      return spec;
    }
  }

  @Parameters(paramLabel = "COMMAND", description = "The program and its arguments.")
  private List<String> command = new ArrayList<>();

  @Mixin private SbatchOption sbatch = new SbatchOption();
  @Mixin private SweepChoice sweep = new SweepChoice();
  @Mixin private JobOptions job = new JobOptions();

  @Mixin private ShippedFiles files = new ShippedFiles();
  @Mixin private InputOptions inputs = new InputOptions();
  @Mixin private ImageOption image = new ImageOption();
  @Mixin private Submission submission = new Submission();

  @Option(
      names = "--dry-run",
      order = 702,
      description = "Check the input and show the first jobs. Needs no cluster.")
  private boolean dryRun;

  @Mixin private MachineOption machine = new MachineOption();

  @Mixin private final ConnectionOptions connection;
  private final Terminal terminal;

  SubmitCommand(Terminal terminal) {
    this.terminal = terminal;
    this.connection = new ConnectionOptions(terminal);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Optional<SlurmScript> script = sbatch.read(terminal.environment());
    if (command.isEmpty() && script.isEmpty()) {
      throw CliException.usage("No command is given. Try: squall submit -- echo hello");
    }
    UnderstoodFiles understood =
        new UnderstoodFiles(
            Stream.concat(sweep.files(), script.map(SlurmScript::file).stream()).toList());
    Files own = files.read(understood);
    Files shipped = own;
    JobSpec spec =
        job.toSpec(command, terminal).toBuilder()
            .setImage(image.resolve(inputs))
            .addAllInputs(inputs.draft())
            .build();
    Set<String> ownVariables = spec.getEnvMap().keySet();
    Optional<FirstWrapper> wrapper = script.map(it -> new FirstWrapper(it, ownVariables));
    if (script.isPresent()) {
      spec = script.get().wrap(spec, shipped, sweep.isChosen(), sweep.array());
      shipped = script.get().addTo(own, spec, terminal.environment());
      script.get().warnings(spec, terminal.environment()).forEach(terminal::warn);
    }
    return checkAndSubmit(spec, own, shipped, wrapper, understood);
  }

  /** {@code own} are the shipped files without a Slurm script and its wrapper. */
  private int checkAndSubmit(
      JobSpec spec,
      Files own,
      Files shipped,
      Optional<FirstWrapper> wrapper,
      UnderstoodFiles understood)
      throws IOException, InterruptedException {
    machine.check(dryRun);
    long nowMs = System.currentTimeMillis();
    var checks = new NewSubmissionChecks(dryRun ? null : submission.key(), connection, terminal);
    try (Plan plan = sweep.plan(terminal, spec, job.columns(), shipped, checks)) {
      if (plan instanceof Plan.OfSweep) {
        checks.run(() -> Placeholders.check(spec, plan.columns()));
      }
      String indexes = plan instanceof Plan.Array array ? array.request().getIndexes() : "";
      List<String> columns = plan instanceof Plan.OfSweep ? plan.columns() : null;
      Iterable<Row> rows =
          () -> plan.all().map(it -> new Row(it.index(), plan.params(it))).iterator();
      inputs.read(columns, rows);
      if (wrapper.isPresent()) {
        SlurmScript script = wrapper.get().script();
        checks.run(() -> script.check(spec, own, terminal.environment()));
      }
      checks.run(() -> new JobScripts(shipped, indexes).check(spec));
      checks.run(() -> inputs.check(spec, indexes, understood));
      Advice.local(plan, shipped.getFilesList()).forEach(terminal::warn);
      if (dryRun) {
        plan.checkWithoutCluster(terminal);
        Optional<Quote> quote = machine.quote(plan, nowMs, connection, terminal);
        terminal.println(
            submission.wantsJson() ? Preview.json(plan, quote) : Preview.of(plan, shipped, quote));
        return ExitCode.OK;
      }
      try (SquallClient client = connection.connect()) {
        return submit(client, plan, shipped, wrapper);
      }
    }
  }

  private int submit(SquallClient client, Plan plan, Files shipped, Optional<FirstWrapper> wrapper)
      throws IOException, InterruptedException {
    JobSpec complete =
        plan.job().toBuilder()
            .clearInputs()
            .addAllInputs(inputs.upload(client, terminal, List.of()))
            .build();
    CompletableFuture<Optional<String>> misfit =
        client
            .callAsync(FleetsGrpc.getFitMethod(), complete)
            .handle((fit, failure) -> failure == null ? Advice.fit(fit) : Optional.empty());
    String id =
        submission.send(
            terminal,
            client,
            key -> {
              FirstWrapper.Sender sender =
                  (spec, sent) -> plan.submit(client, spec, sent, key, terminal);
              return wrapper.isPresent()
                  ? wrapper.get().submit(client, complete, shipped, sender)
                  : sender.send(complete, shipped);
            });
    inputs.close();
    misfit
        .completeOnTimeout(Optional.empty(), FIT_PATIENCE_MS, TimeUnit.MILLISECONDS)
        .join()
        .ifPresent(terminal::warn);
    return submission.finish(terminal, client, id);
  }
}
