package squall.cli;

import java.util.List;
import java.util.Optional;

/**
 * Every command, by name. Only the class of the one that runs is loaded: that keeps start-up short,
 * and lets a worker's archive leave out the server's jars.
 */
public final class Commands {
  /** A command, and its class's name within this package. */
  public record Entry(String name, String className) {
    /** The class, unless this archive was built without it. */
    public Optional<Class<?>> load() {
      try {
        Class<?> type = Class.forName("squall.cli." + className);
        var _ = type.getDeclaredFields(); // Fails now if a jar that it needs is missing.
        return Optional.of(type);
      } catch (ClassNotFoundException | NoClassDefFoundError e) {
        return Optional.empty();
      }
    }
  }

  /** Commands that the help lists together. */
  public record Group(String title, List<Entry> entries) {
    Group(String title, Entry... entries) {
      this(title, List.of(entries));
    }
  }

  public static final List<Group> GROUPS =
      List.of(
          new Group(
              "Get started",
              new Entry("demo", "rig.DemoCommand"),
              new Entry("up", "host.UpCommand"),
              new Entry("down", "host.DownCommand"),
              new Entry("login", "login.LoginCommand"),
              new Entry("logout", "login.LogoutCommand")),
          new Group(
              "Submit and watch",
              new Entry("submit", "submit.SubmitCommand"),
              new Entry("status", "watch.StatusCommand"),
              new Entry("wait", "watch.WaitCommand"),
              new Entry("list", "watch.ListCommand")),
          new Group(
              "Understand",
              new Entry("logs", "inspect.LogsCommand"),
              new Entry("exec", "inspect.ExecCommand"),
              new Entry("fetch", "inspect.FetchCommand"),
              new Entry("failures", "inspect.FailuresCommand"),
              new Entry("stragglers", "inspect.StragglersCommand"),
              new Entry("explain", "inspect.ExplainCommand"),
              new Entry("reproduce", "inspect.ReproduceCommand")),
          new Group(
              "Act",
              new Entry("cancel", "act.CancelCommand"),
              new Entry("fail", "act.FailCommand"),
              new Entry("hold", "act.HoldCommand"),
              new Entry("release", "act.ReleaseCommand"),
              new Entry("prioritize", "act.PrioritizeCommand"),
              new Entry("update", "act.UpdateCommand"),
              new Entry("requeue", "act.RequeueCommand"),
              new Entry("rerun", "act.RerunCommand"),
              new Entry("delete", "act.DeleteCommand")),
          new Group(
              "Gate and keep",
              new Entry("compare", "compare.CompareCommand"),
              new Entry("waive", "act.WaiveCommand"),
              new Entry("results", "results.ResultsCommand"),
              new Entry("export", "results.ExportCommand")),
          new Group(
              "Operate",
              new Entry("fleet", "fleet.FleetCommand"),
              new Entry("queue", "fleet.QueueCommand"),
              new Entry("team", "fleet.TeamCommand"),
              new Entry("usage", "fleet.UsageCommand"),
              new Entry("pool", "fleet.PoolCommand"),
              new Entry("store", "fleet.StoreCommand"),
              new Entry("webhook", "fleet.WebhookCommand"),
              new Entry("worker", "worker.WorkerCommand"),
              new Entry("server", "host.ServerCommand"),
              new Entry("cluster", "host.ClusterCommand"),
              new Entry("token", "host.TokenCommand"),
              new Entry("sso", "host.SsoCommand"),
              new Entry("doctor", "host.DoctorCommand")),
          new Group(
              "Tools",
              new Entry("rig", "rig.RigCommand"),
              new Entry("package", "release.PackageCommand"),
              new Entry("completion", "CompletionCommand")));

  private Commands() {}

  public static List<Entry> all() {
    return GROUPS.stream().flatMap(group -> group.entries().stream()).toList();
  }

  static Optional<Entry> named(String name) {
    return all().stream().filter(entry -> entry.name().equals(name)).findFirst();
  }
}
