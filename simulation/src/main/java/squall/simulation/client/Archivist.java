package squall.simulation.client;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.replication.BackupAnswer;
import squall.simulation.check.Check;
import squall.simulation.cluster.Backup;
import squall.simulation.cluster.ServerProcess;
import squall.simulation.cluster.Servers;
import squall.simulation.cluster.Stage;

/** Takes backups as a client does, but asks any server for each page, and some pages twice. */
public final class Archivist {
  private static final int PATIENCE_MS = 3_000;

  private final Stage stage;
  private final Servers servers;
  private final List<Backup> backups = new ArrayList<>();
  private int slowestPageMs;
  private boolean busy;

  public Archivist(Stage stage, Servers servers) {
    this.stage = stage;
    this.servers = servers;
  }

  public boolean isIdle() {
    return !busy;
  }

  public List<Backup> backups() {
    return List.copyOf(backups);
  }

  /** Does nothing while one is under way. */
  public void backUp() {
    if (!busy) {
      busy = true;
      slowestPageMs = stage.anyScale(2, 600);
      read(ByteString.EMPTY, ByteString.EMPTY, stage.world().steps());
    }
  }

  private void read(ByteString file, ByteString cursor, long askedAtStep) {
    Runnable again = () -> read(file, cursor, askedAtStep);
    ask(
        cursor,
        answer -> {
          switch (answer) {
            case BackupAnswer.Page _ when stage.oneIn(50) -> again.run();
            case BackupAnswer.Page(var data, var next) when next.isEmpty() ->
                finish(Backup.of(file.concat(data)), askedAtStep);
            case BackupAnswer.Page(var data, var next) -> {
              stage.trace().count("pages of backups", 1);
              read(file.concat(data), next, askedAtStep);
            }
            case BackupAnswer.NotNow _ -> stage.after(stage.between(20, 600), again);
            case BackupAnswer.Lost(String reason) -> {
              stage.trace().note("the backup begins again: %s", reason);
              stage.trace().count("backups begun again", 1);
              read(ByteString.EMPTY, ByteString.EMPTY, askedAtStep);
            }
            case BackupAnswer.BadCursor _ ->
                stage.trace().fail(Check.BACKUP, "A page's own cursor was refused.", null);
          }
        });
  }

  private void finish(Backup backup, long askedAtStep) {
    stage.trace().note("backed up %s", backup.cut());
    stage.trace().count("backups", 1);
    stage.audit().cuts().check(backup.cut(), askedAtStep);
    backups.add(backup);
    busy = false;
  }

  private void ask(ByteString cursor, Consumer<BackupAnswer> done) {
    Once once = new Once(done);
    ServerProcess process = servers.any().process();
    stage.after(process == null ? 0 : PATIENCE_MS, () -> once.give(new BackupAnswer.NotNow("")));
    if (process != null) {
      process.node().backUp(cursor, Set.of(), process.loop(), once::give);
    }
  }

  private final class Once {
    private @Nullable Consumer<BackupAnswer> done;

    Once(Consumer<BackupAnswer> done) {
      this.done = done;
    }

    void give(BackupAnswer answer) {
      Consumer<BackupAnswer> first = done;
      done = null;
      if (first != null) {
        stage.after(stage.between(0, slowestPageMs), () -> first.accept(answer));
      }
    }
  }
}
