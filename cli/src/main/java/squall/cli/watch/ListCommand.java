package squall.cli.watch;

import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import squall.api.Attempt;
import squall.api.Job;
import squall.api.JobRecords;
import squall.api.JobsGrpc;
import squall.api.Limits;
import squall.api.ListJobsReply;
import squall.api.ListJobsRequest;
import squall.api.ListSweepsReply;
import squall.api.ListSweepsRequest;
import squall.api.RunTime;
import squall.api.Selector;
import squall.api.Sweep;
import squall.cli.CliException;
import squall.cli.ClientCommand;
import squall.cli.ExitCode;
import squall.cli.JsonOption;
import squall.cli.Terminal;
import squall.cli.output.JobText;
import squall.cli.output.Table;
import squall.cli.output.Text;
import squall.cli.select.Selection;
import squall.cli.select.Selectors;
import squall.client.SquallClient;

@Command(
    description = {
      "List sweeps, or jobs.",
      "It lists sweeps, newest first, unless an ID, a filter or --jobs asks for jobs."
    },
    footer = {
      "  squall list",
      "  squall list --search nightly --unfinished",
      "  squall list $sweep --state failed --where firmware=4.2",
      "  squall list $sweep --oldest"
    })
final class ListCommand extends ClientCommand {
  private static final int TITLE_WIDTH = 60;

  @Mixin private Selection selection = new Selection();

  @Option(names = "--jobs", description = "List jobs, whether in a sweep or not.")
  private boolean jobs;

  @Option(
      names = "--oldest",
      description = "List the running jobs that started first, to find those that hang.")
  private boolean oldest;

  @Option(names = "--unfinished", description = "Leave out what has ended.")
  private boolean unfinished;

  @Option(
      names = "--search",
      paramLabel = "WORDS",
      description = "Only sweeps with these in their name, queue, submitter, ID or command.")
  private String search = "";

  @Option(
      names = "--late",
      description = "Only unfinished sweeps that are overdue, behind or blocked.")
  private boolean late;

  @Option(names = "--outside-sweeps", description = "List the jobs that are in no sweep.")
  private boolean outsideSweeps;

  @Option(names = "--limit", paramLabel = "N", description = "At most this many. Default: 50.")
  private int limit = 50;

  @Option(names = "--page", paramLabel = "TOKEN", description = "Go on where a list stopped.")
  private String page = "";

  @Mixin private JsonOption json = new JsonOption();

  ListCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected int run(SquallClient client) {
    if (limit < 1 || limit > Limits.ITEMS_IN_CALL) {
      throw CliException.usage(
          "--limit takes 1 to %,d. 'squall results' streams any number.", Limits.ITEMS_IN_CALL);
    }
    Selector selector = selection.oneOrAll();
    boolean picksSweeps = late || !search.isEmpty();
    if (jobs
        || oldest
        || outsideSweeps
        || !selector.getId().isEmpty()
        || Selectors.isNarrowed(selector)) {
      if (picksSweeps) {
        throw CliException.usage("--search and --late pick sweeps, and the rest asks for jobs.");
      }
      listJobs(client, selector);
      return ExitCode.OK;
    }
    ListSweepsReply reply = readSweeps(client, selector.getQueue());
    boolean none = reply.getSweepsCount() == 0 && page.isEmpty() && !json.wanted();
    if (none && picksSweeps) {
      terminal.note("No sweep matches.");
    } else if (none) {
      listJobs(client, selector); // Someone with no sweeps is looking for single jobs.
    } else {
      json.print(terminal, reply, () -> sweepTable(reply.getSweepsList()).toString());
      noteNextPage(reply.getNextPageToken());
    }
    return ExitCode.OK;
  }

  private ListSweepsReply readSweeps(SquallClient client, String queue) {
    var request = ListSweepsRequest.newBuilder().setQueue(queue).setUnfinishedOnly(unfinished);
    request.setSearch(search).setLateOnly(late);
    var all = ListSweepsReply.newBuilder().setNextPageToken(page);
    do {
      request.setPageToken(all.getNextPageToken()).setPageSize(limit - all.getSweepsCount());
      ListSweepsReply reply = client.call(JobsGrpc.getListSweepsMethod(), request.build());
      all.addAllSweeps(reply.getSweepsList()).setNextPageToken(reply.getNextPageToken());
    } while (all.getSweepsCount() < limit && !all.getNextPageToken().isEmpty());
    return all.build();
  }

  private void listJobs(SquallClient client, Selector selector) {
    Selector wanted = unfinished ? Selectors.unfinished(selector) : selector;
    var request = ListJobsRequest.newBuilder().setSelector(wanted).setOldestRunning(oldest);
    request.setOutsideSweeps(outsideSweeps);
    var all = ListJobsReply.newBuilder().setNextPageToken(page);
    do {
      request.setPageToken(all.getNextPageToken()).setPageSize(limit - all.getJobsCount());
      ListJobsReply reply = client.call(JobsGrpc.getListJobsMethod(), request.build());
      all.addAllJobs(reply.getJobsList()).setNextPageToken(reply.getNextPageToken());
    } while (all.getJobsCount() < limit && !all.getNextPageToken().isEmpty());
    if (all.getJobsCount() == 0 && !json.wanted()) {
      terminal.note("No jobs.");
      return;
    }
    json.print(terminal, all.build(), () -> jobTable(all.getJobsList()).toString());
    noteNextPage(all.getNextPageToken());
  }

  private void noteNextPage(String token) {
    if (!token.isEmpty() && !json.wanted()) {
      terminal.note("For more, add --page=" + Text.shell(token));
    }
  }

  private static Table sweepTable(List<Sweep> sweeps) {
    Table table =
        new Table(
            "SWEEP",
            "QUEUE",
            "QUEUED",
            "RUNNING",
            "SUCCEEDED",
            "FAILED",
            "CANCELLED",
            "SUBMITTED",
            "WHAT");
    for (Sweep sweep : sweeps) {
      String rerun = sweep.getRerunOf().isEmpty() ? "" : "rerun of " + sweep.getRerunOf() + ": ";
      table.row(
          sweep.getId(),
          JobText.queue(sweep.getJob()),
          sweep.getQueued(),
          sweep.getRunning(),
          sweep.getSucceeded(),
          sweep.getFailed(),
          sweep.getCancelled(),
          Text.ago(sweep.getSubmittedMs()),
          Text.clip(rerun + JobText.title(sweep.getJob()), TITLE_WIDTH));
    }
    return table;
  }

  private static Table jobTable(List<Job> jobs) {
    Table table = new Table("JOB", "STATE", "EPOCH", "MACHINE", "RAN", "CHECKPOINT", "WHAT");
    for (Job job : jobs) {
      Optional<Attempt> last = JobText.lastAttempt(job);
      String what =
          job.getParamsCount() > 0
              ? JobText.pairs(job.getParamsMap())
              : JobText.title(job.getSpec());
      table.row(
          job.getId(),
          JobText.state(job),
          job.getEpoch(),
          JobRecords.machine(job).isEmpty() ? "-" : JobRecords.machine(job),
          last.isEmpty() ? "-" : JobText.runTime(RunTime.of(job)),
          job.hasCheckpoint() ? Text.ago(job.getCheckpoint().getSavedMs()) : "-",
          Text.clip(what, TITLE_WIDTH));
    }
    return table;
  }
}
