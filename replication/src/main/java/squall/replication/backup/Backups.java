package squall.replication.backup;

import static squall.replication.backup.BackupFormat.checksum;
import static squall.replication.backup.BackupFormat.frame;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.platform.Loop;
import squall.replication.Answer;
import squall.replication.BackupAnswer;
import squall.replication.Cluster;
import squall.replication.routing.Services;
import squall.replication.wire.BackupCursor;
import squall.replication.wire.BackupCursor.Source;
import squall.replication.wire.BackupHeader;
import squall.replication.wire.ShareCall;
import squall.replication.wire.ShareReply;

/**
 * Gives a backup to its reader a page at a time. Each page is one part, from the server whose turn
 * it is. Nothing is kept here between calls, so a reader may move to another server. It runs on the
 * services' loop.
 */
public record Backups(Cluster cluster, String clusterId, Services services, Loop loop) {
  private static final long CALL_MS = 4_000;

  /** A reader repeats a failed call at once, and each attempt pauses the partitions. */
  private static final long REST_MS = 1_000;

  /** Makes a cut, and gives the first page. The backup leaves out the settings named. */
  public void begin(Set<String> omitted, Consumer<BackupAnswer> done) {
    cluster.refreshSettings(
        CALL_MS,
        loop,
        answer -> {
          if (answer instanceof Answer.Value) {
            cut(omitted, done);
          } else {
            done.accept(cannotBegin("the servers have no majority"));
          }
        });
  }

  /** Gives the page that a cursor asks for. */
  public void next(ByteString bytes, Consumer<BackupAnswer> done) {
    BackupCursor cursor = parse(bytes);
    if (cursor.getSourcesCount() == 0) {
      done.accept(new BackupAnswer.BadCursor());
      return;
    }
    Source source = cursor.getSources(0);
    new ShareCalls(services, cursor.getBackup())
        .send(
            source.getServer(),
            ShareCall.newBuilder().setRead(source.getNextPart()),
            CALL_MS,
            reply -> done.accept(answer(cursor, reply)));
  }

  private void cut(Set<String> omitted, Consumer<BackupAnswer> done) {
    ShareCalls calls = new ShareCalls(services, loop.random().nextLong());
    BackupHeader header = header(omitted);
    Consumer<Cutter.Outcome> answer =
        outcome -> {
          if (outcome.sources().isEmpty()) {
            loop.schedule(REST_MS, () -> done.accept(cannotBegin(outcome.problem())));
          } else {
            done.accept(firstPage(calls.backup(), header, outcome.sources()));
          }
        };
    new Cutter(calls, cluster.partitions(), reachable(), answer).start();
  }

  private BackupHeader header(Set<String> omitted) {
    Map<String, ByteString> settings = new TreeMap<>(cluster.settings());
    settings.keySet().removeAll(omitted);
    return BackupHeader.newBuilder()
        .setClusterId(clusterId)
        .setTakenMs(loop.wallMs())
        .setPartitions(cluster.partitions())
        .putAllSettings(settings)
        .build();
  }

  private static BackupAnswer firstPage(long backup, BackupHeader header, List<String> sources) {
    BackupCursor.Builder cursor = BackupCursor.newBuilder().setBackup(backup);
    sources.forEach(server -> cursor.addSources(Source.newBuilder().setServer(server)));
    return page(BackupFormat.beginning(), header.toByteString(), cursor);
  }

  private BackupAnswer answer(BackupCursor cursor, @Nullable ShareReply reply) {
    Source source = cursor.getSources(0);
    String holder = "Server " + source.getServer() + ", which had a share of this backup, ";
    if (reply == null && reachable().contains(source.getServer())) {
      return new BackupAnswer.NotNow(holder + "did not answer in time.");
    }
    if (reply == null) {
      cursor.getSourcesList().stream()
          .map(Source::getServer)
          .forEach(new ShareCalls(services, cursor.getBackup())::drop);
      return new BackupAnswer.Lost(holder + "cannot be reached.");
    }
    if (!reply.hasPart()) {
      return new BackupAnswer.Lost(holder + reply.getProblem() + ".");
    }
    BackupCursor.Builder next = cursor.toBuilder().removeSources(0);
    if (!reply.getLast()) {
      next.addSources(source.toBuilder().setNextPart(source.getNextPart() + 1));
    }
    return page(ByteString.EMPTY, reply.getPart().toByteString(), next);
  }

  private static BackupAnswer page(ByteString before, ByteString body, BackupCursor.Builder next) {
    int checksum = checksum(next.getChecksum(), body);
    ByteString data = before.concat(frame(checksum, body));
    if (next.getSourcesCount() > 0) {
      return new BackupAnswer.Page(data, next.setChecksum(checksum).build().toByteString());
    }
    ByteString end = frame(checksum(checksum, ByteString.EMPTY), ByteString.EMPTY);
    return new BackupAnswer.Page(data.concat(end), ByteString.EMPTY);
  }

  private List<String> reachable() {
    return cluster.members().stream()
        .filter(Cluster.Member::reachable)
        .map(Cluster.Member::name)
        .toList();
  }

  private static BackupAnswer cannotBegin(String why) {
    return new BackupAnswer.NotNow("A backup cannot begin now: " + why + ".");
  }

  private static BackupCursor parse(ByteString bytes) {
    try {
      return BackupCursor.parseFrom(bytes);
    } catch (InvalidProtocolBufferException _) {
      return BackupCursor.getDefaultInstance();
    }
  }
}
